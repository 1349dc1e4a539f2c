# `doctor` passes a key that the packaged gateway cannot read

Status: fixed

**Found by** a model tester, who followed the manual with the package under three systemds.

**How it showed.** With root's key of mode 600, as `keygen` makes it, `doctor` said "ok" and the gateway failed to start. On a running cluster, the next `roll` left that gateway down.
Mode 640 with the group `understudy` worked. 0.5.0 does the same.

**Cause.** `doctor` reads the key as its caller.

**Fix.** The cause was that the default was wrong, and the tutorial made up for it with two commands. The package now gives `/etc/understudy` the group `understudy` and the
set-group-id bit, and `keygen` makes a key of that group with mode 640. A copy made with `cp` or `scp` inherits both.

For keys that exist, `doctor` runs `test -r` on the key and the configuration as a user who has only that group. Comparing mode bits, as was first planned, would have
missed access lists and closed folders. It does so only for the file that the packaged services read, and only as root.
A step in the unit that mends the mode at each start was rejected: it would undo an operator's choice behind their back, and could not follow `key_file`.

**Test.** `test_doctor_asks_whether_the_packaged_gateway_can_read_the_key`, and `test_the_gateway_can_read_a_key_that_is_made_or_copied_in` on the installed package.
