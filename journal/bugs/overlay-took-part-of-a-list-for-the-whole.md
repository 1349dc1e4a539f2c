# An overlay on a view lost a long access list, and let in users whom it denied

Status: fixed

**Found by** a review, which suspected the first half. An independent model tester reproduced it, and found the second.

**How it showed.** A file had 602 named entries in its list, and a view was the lower layer of an overlayfs. After `touch`, the copy had none of them. And even before that, a user
whom the list denied could read the file, by what their group or others may do.

**Cause.** For a check, a view [answers with the caller's entries alone](view-refused-long-access-lists.md). An overlay reads the list for its copy within whatever call changes the file, which passed for a check.
And it makes its own check with a list that it has asked for as whoever mounted it, usually root.

**Fix.** A copy begins by listing the file's attributes. If the list is long and the thread is in no call that lists them, the view says E2BIG, and the change fails.
In the part that root gets, groups and others have no more than every named user has. Root itself passes by its capabilities.

| Rejected without a try | Why |
|---|---|
| Keep every user whom the list denies something, as for groups | Over 500 of them would keep root's backup from the file again |
| Tell the requests apart by the thread's kernel stack | It would depend on the names of the kernel's functions |

**Test.** `test_an_overlay_takes_no_part_of_a_list_for_the_whole` in `tests/cluster/test_long_access_lists.py`. All three faults that it checks showed before the fix.

**Cost.** Such a file cannot be changed through an overlay. There, and to a root without capabilities, it may be refused although the list allows it.
