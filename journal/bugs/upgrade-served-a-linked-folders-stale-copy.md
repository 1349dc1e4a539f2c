# A linked folder that left `data` around an upgrade showed its stale copy

Status: fixed

**Found by** a review, and then reproduced.

**How it showed.** Under 0.3.0, `data` had a folder and a link into it. The operator took the link out before the upgrade's first
start, since this release refuses the two together. The server then read the files as `init` had imported them.

**Cause.** 0.3.0 imported such a folder twice. The first start moved the served copy into place only if both were still in `data`.

**Fix.** While a volume has no record of its folders, a start also looks at those that have left. If one leads to the same place
as one that stays, the copy with the latest change takes that place, and the other stays under the name that left.

**Options that lost.** Always taking the copy that 0.3.0 would have served: the link may have left long ago, and the outer copy
been served since. The old checkpoint's list of mounts: an image, or a folder that 0.4.0 has upgraded, has none.

**Test.** `test_a_linked_folder_may_leave_data_before_the_first_start` in `tests/cluster/test_upgrade_unsaved.py`, both ways round.

**Cost.** One walk of both copies, at that start. A folder that left `data` long ago, and whose path the host has since made a
link into another, is taken for such a copy if it is the newer. A notice names it, and both copies are kept.
