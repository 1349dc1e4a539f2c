# A fleet's replica could not start without its capability

Status: fixed

**Found by** a model tester.

**How it showed.** The replica's unit says that `CAP_DAC_READ_SEARCH` may be removed. In a fleet, a replica without it ran under 0.7.0, and then ended at its start: it could not open `.machine/applied`.

**Cause.** [That file was closed](applied-file-is-open-to-every-user.md) to all but the machine's service, and a replica reads its settings there.

**Fix.** The file has the key's owner and group, and that group can read it if it can read the key. A replica must read the key anyway, and whoever has the key can ask any machine for the file.

**Test.** `test_a_replica_reads_the_applied_file_by_the_rights_that_give_it_the_key` in `tests/cluster/test_machines.py`.

**Cost.** The machine's unit has `CAP_CHOWN` too. A replica that reads the key only through an access list still needs its capability.
