# `doctor` passes a key that the packaged gateway cannot read

Status: open

**Found by** a model tester, who followed the manual with the package under three systemds.

**How it showed.** With root's key of mode 600, as `keygen` makes it, `doctor` said "ok" and the gateway failed to start. On a running cluster, the next `roll` left that gateway down.
Mode 640 with the group `understudy` worked. 0.5.0 does the same.

**Cause.** `doctor` reads the key as its caller.

**Why it stays.** No fix has been tried, for lack of time. The likely cure is a check like `check_service_may_open_tun`.

**Test.** None yet.
