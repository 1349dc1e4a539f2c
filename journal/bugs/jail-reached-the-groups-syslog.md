# A jailed process reached the group's syslog

Status: fixed

**Found by** a model tester, by reading.

**How it showed.** In a `chroot` with no `/dev/log`, messages to that name still arrived. Linux gives ENOENT.

**Cause.** The name works without its socket, so that those who log may start before the daemon.

**Fix.** In a jail, the name must exist, and be writable.

**Test.** `AJailReachesSyslogOnlyIfItHasTheSocket` in `tests/process/planted_files_test.cc`.

**Cost.** As on Linux, a jail needs its own `dev/log`, unless the process has connected before.
