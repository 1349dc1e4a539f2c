# Removing an access list on a full volume succeeded, and kept it
Status: fixed

**Found by** a model tester.

**How it showed.** A share had a snapshot and was full. `setfacl --set`, `-b` and `-k` exited with 0, but the lists stayed, also once there was room.
`chmod` of a file with a list gave ENOSPC.

**Cause.** A file's attributes are stored together, and the snapshot keeps the old block, so even a removal needs a new one. `set_acl` ignored the
ENOSPC, and went on to change the mode.

**Fix.** `change_guard` makes every removal, and every change to a list or to a `security.*` or `trusted.*` attribute. No limit applies to it unless
the attributes need more blocks than before. Its result must be used.

**Wrong guesses and failed tries.** Two simpler rules were dropped on paper. No limit for any list would let a user at her quota store 64 KiB with
each empty file. No limit for a value that is no longer would refuse an entry that denies someone.

Ignoring the result of any write of attributes to the volume is a compile error. A change of mode or owner has no result: it needs no room.

**Test.** `FullVolume.LetsAccessBeTakenAway` in `tests/process/access_lists_test.cc`.

**Cost.** A full volume may pass its limit by one copy of a file's attributes for each snapshot, as it does for a folder's names.
