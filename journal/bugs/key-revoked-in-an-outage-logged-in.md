# A key that was revoked during an outage still logged in
Status: fixed

**Found by** a model tester.

**How it showed.** All three replicas were down for 15 s, while a key was taken out of the hosts' authorised keys. Its holder logged in as soon as the
group was back, and kept that session.

**Cause.** The next check of the remembered host files waits for monotonic time, which stands in an outage. Clients' input also runs before any check
can be answered.

**Fix.** Once an entry says that monotonic time has missed 2 s, a check starts at once, and every look-up of a host's name waits
for it. If it takes more than 2 s, all is forgotten instead.

**Wrong guesses and failed tries.** Simply forgetting everything was dropped on paper. It loses a file that the new primary never had, which is
otherwise kept, and it does not wait for the folders above `data`.

**Test.** `HostFiles.AFileThatChangedInAnOutageIsNewAtOnce` and `AFolderThatClosedInAnOutageIsClosedAtOnce` in `tests/process/host_files_test.cc`.

**Cost.** After such an outage, calls by path wait for one commit for each 256 remembered names. A failover is too short to count.
