# After all state was lost, `init` imported the stale files without a word

Status: fixed

**Found by** a model tester, from a lead in this journal.

**How it showed.** All three state folders were emptied, and nothing was restored. Backup jobs then read the files from before the first `init`. `status` advised `init`, which imported those and exited with 0.

**Cause.** Three empty replicas were taken for the beginning of a restore. The cover ended, and put the old files back, which removed the only sign that they were old.

**Fix.** A cover ends only at `cover --remove`, which a restore runs anyway. `init` refuses a folder that is still covered for its own group, and says how to go on.

**Test.** `test_empty_replicas_do_not_uncover_a_host_that_has_lost_its_state` in `tests/cluster/test_cover.py`.

**Cost.** Forming a group anew from the host's files takes that one command. The other two hosts give errors until it is formed.
