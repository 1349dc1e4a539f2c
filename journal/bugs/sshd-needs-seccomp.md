# sshd from OpenSSH 10.4 on ended every connection

Status: fixed

**Found by** a model tester, with 10.5 from conda-forge and 10.6 from Debian 13's backports.

**How it showed.** Nobody could log on, while `status` said "protected". Its only hint was "not supported: prctl option 22".

**Cause.** The runtime refused seccomp filters, as a kernel without them does. Earlier versions of sshd carried on then, but 10.4 gives up.

**Fix.** [The runtime runs the filters itself](../seccomp.md).

**Tests.** `Seccomp.*` in `tests/syscalls/seccomp_test.cc`, which compares with Linux and restores from checkpoints as it goes.
In one run outside the gate, OpenSSH 10.5 kept an SFTP session through a crash of the primary and then of all three replicas. A process that was waiting for a log-on still had its filter.

**Cost.** Debian 12's sshd, and any other server that used to do without its filter, now has one.
