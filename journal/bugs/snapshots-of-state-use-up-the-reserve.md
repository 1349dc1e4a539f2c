# Many snapshots of a full volume still stop log-ons

Status: open

**Found by** a model tester.

**How it showed.** On a full Samba volume of 32 MiB, with two log-ons after each snapshot, log-ons are reset after 161 snapshots. Each costs about 8 KiB, so only a small volume gets there.

**Cause.** Not traced to the failing call. Each log-on rewrites a file of Samba's that is in `data`, so each snapshot keeps a version of it, out of a reserve that is finite.

**Wrong guesses and failed tries.** [Capping an account's debt](changing-lists-used-up-the-reserves.md) was expected to cure it, and left the count at 161.

**Test.** `LeaveRoomForTheServersOwnDataOnAFullVolume` in `tests/process/snapshots_test.cc`, which is expected to fail. It shows that mechanism, without Samba.
