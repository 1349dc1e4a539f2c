# A write that `exec` had confirmed was lost with one disk

Status: fixed

**Found by** an independent model tester.

**How it showed.** One backup was down, and `exec` wrote a file and exited with 0. The other two crashed, and one came
back empty, beside the backup that had been down. They served the old content, under "protected", and the primary
dropped the write when it returned.

**Cause.** The restart rule lets one peer and the gateways vouch for a disk, because whatever a client saw passed a
gateway with a stamp. That was true until `exec` was added. Its replies pass no gateway.

**Fix.** A reply waits until a gateway has reported a stamp that covers it. The primary asks for that report as soon as
the entry is committed, so it mostly travels while the reply waits for its logged digest. While no gateway can report,
all three disks will do. The primary also answers each report whose stamp is behind, so every gateway is within 150 ms
of the commit.

That periodic stamp alone would have passed the tester's script, which waits 3 s, and only narrowed the gap. Always
accepting three disks was rejected too: one old and one empty disk would then lose the write silently.

The model has `COMMANDS` for these replies, and spin finds the loss in the variant `REPLY_AT_COMMIT`.

`restart` and `reload` had [the same fault](restart-and-reload-could-be-undone.md).

**Tests.** `test_a_write_that_a_command_confirmed_outlasts_a_lost_disk` and
`test_a_command_is_answered_only_once_a_gateway_or_all_disks_know` in `tests/cluster/test_witnesses.py`. Both fail on 0.3.0.

**Cost.** With one replica down and no gateway, `exec` stalls, and does not say why. A tester reported that as a
regression; it stays, since the loss was worse. Its replies may wait for one round trip to a gateway; that
was not measured. Stamps grew, so the link protocol changed.
