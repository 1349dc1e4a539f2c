# One old and one empty disk lost confirmed writes silently

Status: fixed

**Found by** an independent model tester. Unlike [two old disks](two-old-disks-lost-a-write.md), this lay inside the
manual's assumption.

**How it showed.** Two replicas confirmed a count of 100 while the third was cut off. One came back empty and one from a
snapshot, with the gateway out of reach for 3 s. The count was 1, under "protected".

**Cause.** The empty replica recovered on the word of two peers, one of them not yet vouched for, and was then a witness
for that one. The gateway's later report was compared by order.

**Fix.** The same as for two old disks, with the same limit: if the gateway restarts too, the three disks cannot be told
from one whole disk beside an empty one and a laggard, which must recover by itself.

**Test.** `test_an_old_and_an_empty_disk_wait_for_every_gateway` in `tests/cluster/test_witnesses.py`.
Its first form failed on 0.3.0.

**Cost.** As for two old disks.
