# A backup of a cover saved the top folder's old owner and mode

Status: fixed

**Found by** a model tester.

**How it showed.** The `data` folder was closed, and a secret put in it. rsync saved the secret, in a folder that was open to all.

**Cause.** A view caught up at a program's first lookup or listing. The top of a mount and a working directory need neither.

**Fix.** It catches up at a program's first look at anything that is not an open file.

**Test.** `test_a_new_program_sees_the_top_folder_as_it_is_now` in `tests/cluster/test_mount_guards.py`.

**Cost.** A program that only inspects the top asks the group once.
