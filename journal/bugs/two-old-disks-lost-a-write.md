# Two old disks lost an answered write silently, though a gateway knew of it

Status: fixed

**Found by** the project's own notes, as an assumption in the manual. An independent model tester showed that a gateway's
link need only be 3 s late.

**How it showed.** Both holders of a write came back from snapshots. The group served the old content, under "protected".

**Cause.** Peers that had just restarted vouched for each other and elected a leader. When the gateway reported, its
position had a lower epoch than the log's end, so by order it counted as reached.

**Fix.**

- A stamp carries the log's checksum, and is compared with the entry itself. If the log has a later epoch at or before
  that index, or another checksum there, the replica stops counting until `trust`. It does so before it answers the report,
  so that gateway never gets a lease for the wrong history.
- A leader that holds less than a gateway knows of resigns. Two old disks may well win the very same epoch again, and order
  then shows nothing.
- A replica whose peer has restarted too waits for every gateway, for up to 5 s.

Waiting without limit is the safer rule, but one dead gateway would then keep the group down after every power loss,
against promise 6. With one gateway the limit changes nothing that a client can see. With several, the others have been
stamped within 150 ms of the commit.

At first the 5 s began when both peers had testified. An empty replica testifies only after its own wait, so the two
waits added up. They now count from the replica's start.

The model has `TWO_OLD`, and spin finds the loss in the variant `BY_ORDER`. Modelling the fixed rule showed
[a gap in it](deposed-tail-hid-a-loss.md).

**What no fix can do.** If every gateway that knew has restarted too, no machine remembers the write, and the disks look
exactly like those of a power loss just before it, which must recover. Gateways store nothing.

**Test.** `test_a_gateway_that_is_heard_late_stops_a_group_that_went_back[old]` in `tests/cluster/test_witnesses.py`, which
fails on 0.3.0.

**Cost.** After two or three replicas restart together with a gateway down, recovery takes 5 s longer.
