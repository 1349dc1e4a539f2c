# A machine whose replica had moved showed an empty folder after its next boot

Status: fixed

**Found by** a model tester.

**How it showed.** The nightly job there went on seeing current files. After a reboot it exited with 0, and emptied the backup.

**Cause.** Only the replica's unit started the cover, and that had been disabled.

**Fix.** A systemd generator starts the cover for each list of covered folders in `/etc/understudy`. `cover --remove` deletes the list. Having the service enable itself would have outlasted that command.

**Test.** `test_a_boot_covers_what_was_covered_without_the_state_disk_or_the_replica` in `tests/cluster/test_cover.py`.
