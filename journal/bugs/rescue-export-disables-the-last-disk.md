# The advised rescue export made the last disk unusable

Status: fixed

**Found by** an independent model tester.

**How it showed.** The last disk had one flipped bit, in a file that nobody used. `export --state` failed,
and advised an export without the log, which lacked 20 acknowledged files. That export also marked the
folder as damaged, and the replica never ran it again. With no export, the disk served all 20.

**Cause.** Three things. Any reader marked the folder. The replay began with a checked copy of every
block, so one bad block cost the whole log. And a marked checkpoint was refused until all of it was sound.

**Fix.**

- Only the writer marks a folder.
- The replay runs on an unchecked copy, so a bad block costs only what reads it. `--skip-damaged` no longer
  needs `--checkpoint-only`.
- When no peer has a bad block, the replica tries the checkpoint as it is, once. Trying after each failed
  mending was rejected: if the replay needs the block it always will, and each round would read the whole
  volume again.

The same review found that `export --state` took a log that had been salvaged, or begun on an empty disk,
for whole. It now refuses one whose promise is incomplete. A first version also refused a log that ended
below its floor, but any backup that stops a moment behind has such a log, and the warning covers that.

**Tests.** In `tests/cluster/test_recovery_last_copy.py`:
`test_a_rescue_export_has_the_log_s_writes_and_leaves_no_mark` and
`test_a_marked_last_disk_serves_and_is_copied_once_the_bad_file_is_deleted`. Both fail on 0.3.0.

**Cost.** A replica whose replay does need a lost block restores once in vain.
