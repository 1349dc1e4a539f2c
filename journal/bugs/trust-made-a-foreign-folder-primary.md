# `trust` made another group's state folder the primary

Status: fixed

**Found by** an independent model tester.

**How it showed.** One replica ran on a folder of another group's, as after a swapped mount. `status` advised `trust`,
and clients then read the other group's files. The replica with the true files was shut out.

**Cause.** A folder knew only the random id of its group, which no configuration names. The log noticed peers with
another id, but nothing showed that, and `trust` did not compare them.

**Fix.** The folder records its group's name, and a replica of another group refuses it. The name is stored twice, so
that a damaged record is written again and not taken for a stranger's. Two formations of one group have the same name,
so `status` also points out differing ids, and `trust` refuses them.

**Tests.** `test_a_replica_refuses_another_group_s_folder` and `test_trust_refuses_disks_of_different_groups` in
`tests/cluster/test_foreign_disks.py`. Both fail on 0.3.0.

**Cost.** One more small file. Renaming a group now takes deleting it, as the error says.
