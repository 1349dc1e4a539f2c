# An image does not fit the group that it came from

Status: open

**Found by** a model tester.

**How it shows.** A group with a limit of 128 MiB held a file of 30 MiB and seven copies that `cp` had made, and was a quarter full. Its image took 242 MiB, and `init --image`
refused it under the same settings. With `--accept-full-volume`, saves got ENOSPC. Nothing bounds the growth, so the group's own disks may be too small for its backup. The export gives no warning.

Rescued files cause the refusal too, though they count for no limit. `--accept-full-volume` is then enough.

**Cause.** `Cloner::copy_content` reads and writes each file's content, and knows nothing of the pool. Both the export and the restore use it.
`unless_too_large` compares the whole volume with the room, the rescued files included.

**How to avoid it.** Keep [a far copy](../../docs/far-copy.md), whose rounds share blocks as the group does. Otherwise restore on larger disks, with a higher `volume_limit`.

**Test.** `test_an_image_fits_the_group_that_it_came_from` in `tests/cluster/test_known_issues_tools.py`, an expected failure.
