# A checkpoint and a restart hid a loss from a gateway that was heard late

Status: fixed

**Found by** an independent model tester, who set out to break [the fix for old disks](two-old-disks-lost-a-write.md).

**How it showed.** One old and one empty disk went on after 5 s, while the gateway that knew better was cut off. Clients
of another gateway read the old value. The replicas then wrote checkpoints and restarted, and ignored the first gateway
when it returned.

**Causes and fixes.**

- A replica gave up on a silent gateway even if it knew that its own disk was lost. It now waits until some gateway that
  kept running has spoken, or all have. Waiting for all was built first. It kept a group down that had only an empty
  disk and a dead gateway, beside a gateway that knew of every write. What is left takes a gateway that was cut off
  during the writes, and is then heard while the one that knows is not. The loss is then reported late.
- Where each trimmed epoch began was known only in memory. Checkpoints now list the last 1,024, so the list also
  reaches a replica that is rebuilt.
- That list cannot tell an epoch from the same epoch won again, which is what two old disks do. Whoever goes on without
  a gateway now skips a random number of epochs. A new era would do too, but needs all three disks once more, and a
  lost history may have opened the same one.

**Tests.** `test_an_old_and_an_empty_disk_wait_for_every_gateway` and
`test_a_gateway_that_is_heard_late_stops_a_group_that_went_back` in `tests/cluster/test_witnesses.py`.

**Cost.** A power loss that takes a disk and a gateway for good, and that no other gateway outlasts, needs `trust`, or that gateway's removal from the file.
