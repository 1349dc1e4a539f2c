# A socket in a jail took the whole group's syslog
Status: fixed

**Found by** a model tester, by reading.

**How it showed.** A process in a `chroot` bound its own `/dev/log`, and got every other process's messages. Anyone could also write to a syslog
daemon whose socket was closed to them.

**Cause.** Both went by the path as it was written, so that those who log may start before the daemon.

**Fix.** Only a socket outside any jail becomes the group's. While that is bound, its permissions apply.

**Test.** The two tests of syslog in `tests/process/planted_files_test.cc`.

**Cost.** None.
