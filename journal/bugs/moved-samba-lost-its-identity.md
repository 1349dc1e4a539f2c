# Moving Samba into a group voided its access lists
Status: fixed

**Found by** a model tester.

**How it showed.** A stock Samba was stopped, and a group was formed from its files as the manual said. A user whom a share denied could then change
it, and owners could not save their own files.

**Cause.** The server saw the group's name as its host name. Samba keeps its SID under that name, so it drew a new one, and every stored list named
strangers.

**Fix.** The volume records the name under which its files were last used: at `init` the importing host's, and at each start the server's. Images
carry it. It applies unless `host_name` is set. A volume of an earlier release has no record, so it keeps the group's name, and records that.

**Wrong guesses and failed tries.** Requiring `host_name` would have refused every documented configuration. The primary's own name would change at a
failover and a restart.

**Test.** `tests/cluster/test_host_name.py`.

**Cost.** A tree of files holds no name. One that is restored on another host, or that a group of an earlier release exported, needs `host_name`.
`init` prints the name that it has taken. A field in `Start`, and the attribute `understudy.host_name`.
