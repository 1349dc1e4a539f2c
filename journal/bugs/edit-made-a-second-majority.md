# An edited file could split the group

Status: fixed

**Found by** the model of [seats](../seats.md), as a risk that the manual stated.

**How it showed.** After 500 ms without a primary, an edited entry counted as the operator's word that the old holder was dead. If that holder and the third replica were alive behind a cut, and a gateway restarted there, both sides served.

**Fix.** An edit waits for a primary, and `status` names the command that vouches. Two cases need no primary, since they leave no old majority: the holder moves its own seat, or all three disks list the same new places.
`trust` is the operator's word too, so it now seats the replicas that run where its file has them. That keeps the manual's recovery from one disk working on new machines. It also lets `trust` use the disk of a replaced machine, which the survey used to follow the seat away from.

**Other options.** Letting two disks agree would move a group with one disk lost. But one of the two may be a clone, whose original is still part of a majority. No gateway can tell its own restart behind a cut from a power loss, so no rule there helps.

**Cost.** Under 0.6.0, an edit and an empty replica revived a group that had lost two machines, if its gateways ran on. That now takes `move --dead` or `trust`.

**Tests.** `test_an_edit_behind_a_cut_makes_no_second_majority` and the two tests of `trust` in `tests/cluster/test_seats.py`. In `simulate seats`, a move by an edit no longer destroys the old machine first.
