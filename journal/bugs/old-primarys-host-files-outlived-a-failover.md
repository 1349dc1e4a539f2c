# After a failover the server kept the old primary's host files

Status: fixed

**Found by** an independent model tester. A rolling update changed a file on both backups, switched over 8 s later,
and changed it on the old primary. The server and `exec` went on reading a file that no host had.

**Cause.** A new primary reported a change only if its file was newer than the old primary's last recheck.

**Fix.** A name that the new primary has is fetched again when it is next used. Comparing sizes and modification times
would spare most of that, but files can agree in both and differ. Only a name that the new primary lacks still goes by
time, so that a file which it never had does not vanish. It is now dropped if its folder there has changed since the
file was fetched, not since the last recheck, which covers a rolling removal.

What remains is a file that was removed from a backup before the server first read it on the primary. That looks
exactly like a file that only the primary had, and it stays until `understudy reload`. Dropping both kinds would
break the manual's promise that programs and settings need exist only on the primary that first reads them.

**Test.** `Recheck.AnotherHostsFileIsFetchedAgainWhateverTheTimes` in `host_fetch_test.cc`. It replaces the half of an
earlier test that asked for the old behaviour.

**Cost.** After a failover to another machine, the first use of each host name waits for a commit, and files are sent
again. Open and mapped files are not. Not measured.
