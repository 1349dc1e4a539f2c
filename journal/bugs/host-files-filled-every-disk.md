# Reading host files filled every replica's disk

Status: fixed

**Found by** an independent model tester. With disks of 512 MiB, a server that read files of 16 MiB one at a time took
the group down at about the 24th.

**Cause.** Host content was bounded only by a fixed 2 GiB, which took no account of the disks or of open files.

**Fix.** The bound follows the room that the log records for the disks. When a file's first piece arrives, and so its
size is known, closed files are forgotten, the oldest first. If open ones leave no room, the open gives ENOSPC, with
a notice.

The eight newest files are spared, or the small ones among them if there is no room otherwise. `execve` runs again from
its start after each fetch, so a program and its loader could otherwise push each other out for ever.

**Test.** `test_host_files.py::test_host_files_do_not_fill_the_disks`.

**Cost.** On small disks files are fetched more often, and a large one that used to fit by luck is refused.
