# An image did not fit the group that it came from

Status: fixed

**Found by** a model tester.

**How it showed.** A group with a limit of 128 MiB held a file of 30 MiB and seven copies that `cp` had made, and was a quarter full. Its image took 242 MiB, and `init --image`
refused it under the same settings. With `--accept-full-volume`, saves got ENOSPC. Nothing bounded the growth. Rescued files caused the refusal too, though they count for no limit.

**Cause.** `Cloner::copy_content` read and wrote each file's content, and knew nothing of the pool. Both the export and the restore use it.
`unless_too_large` compared the whole volume with the room.

**Fix.** The copy remembers where it first wrote each run of the pool, and shares those blocks with every later file. Rescued files are left out of the comparison.

**Left.** An image of an earlier release has its copies whole. An export still reads a shared block once for each file.

**Test.** `Image.FilesThatShareBlocksStillDoAndKeepTheirOwnContent` in `tests/volume`, and `test_an_image_fits_the_group_that_it_came_from` in `tests/cluster/test_known_issues_tools.py`.
