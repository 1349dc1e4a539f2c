# Many snapshots of a full volume stopped log-ons

Status: fixed for files that the server maps, as Samba does. Open for those that it writes

**Found by** a model tester.

**How it showed.** On a full Samba volume of 32 MiB, with two log-ons after each snapshot, log-ons were reset after 161 snapshots.

**Cause.** Each log-on stores to a mapped file of Samba's that is in `data`, so each snapshot keeps a version of it. After 95, those had spent that folder's reserve, and the next store raised SIGBUS. The room in `/run` then went too, probably because nothing removed the files of ended sessions.

**Fix.** A store cannot be refused without killing its process. So it may copy a shared block up to the volume's [ceiling](../saving-over.md#how-loans-are-bounded). At 8 KiB each, that holds four times as many snapshots as a group can have.

**Left.** A `write` still gets ENOSPC once snapshots have spent its folder's reserve. No room holds any number of versions, so the write or the snapshot must be refused in the end. Letting writes go on to the ceiling too would only double the limit for everyone who overwrites.

**Wrong guesses and failed tries.** [Capping an account's debt](changing-lists-used-up-the-reserves.md) left the count at 161. So did crediting an account with what a truncation frees.

**Test.** `KillNoProcessThatStoresToItsMappedFileOnAFullVolume` in `tests/process/snapshots_test.cc`. `LeaveRoomForTheServersOwnDataOnAFullVolume` is expected to fail.

**Cost.** Stores to mappings can take the volume past its limit.
