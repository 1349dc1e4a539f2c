# A deposed primary's last entries hid a loss from a gateway's stamp

Status: fixed

**Found by** a model's review, while the rule for [two old disks](two-old-disks-lost-a-write.md) was put into
`models/restart.pml`. An independent model tester found it at the same time, on the real system.

**How it showed.** A primary is cut off, and logs entries that nobody gets. The other two commit a write at one of those
indexes, and both lose it. The first is elected again, and goes on. The gateway that knew of the write raised no alarm.

**Cause.** An entry counted as lost if a *later* epoch stood in its place. Here an earlier one did, and the log's end
was later, so by order it counted as reached.

**Fix.** Once a log has reached the entry's epoch, anything else in its place is a loss.

**Tests.** `History.KnowsWhichEntriesItWentOnWithoutEvenAfterTrimming`, and the model's variant `BY_LATER_EPOCH`.

**Cost.** None.
