# A view gave a new job an old file that another program had just looked at

Status: fixed

**Found by** a model's review of the journal.

**How it showed.** A job that began within half a second of another program's look at a file could get the version from before its own start.

**Cause.** The kernel answered the lookup from its cache, so the view never learnt of the new program.

**Fix.** The kernel is let remember no name.

**Left.** The mode and times of the top folder and of a working folder, which are reached without a lookup, can be half a second old.

**Test.** `test_a_new_program_misses_no_change_to_a_file_that_another_keeps_looking_at` in `tests/cluster/test_mount_guards.py`.

**Cost.** Each part of a path costs a call on the view. On a busy machine, with 3,000 files three folders deep, `tar` read 3,400 to 6,600 files a second, against 3,000 to 6,500 before. `rsync` fell from 1,100 to 1,600 a second to 800 to 900.
