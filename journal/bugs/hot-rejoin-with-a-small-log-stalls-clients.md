# In the audit, a rejoin at the hot load stalled clients for 7.8 s

Status: open

**Found by** `python3 -m tests.audit all DIR hot-1`, with seed 1, as the first run on a new machine of 32 quiet AMD cores, at 07b6b889. It ran once.

**How it shows.** The primary crashed, and returned 2.6 s later. From 4.5 s after its return, 365 waits were over 1.5 s, and the longest was 7,840 ms. The processors were 70% idle at the first of them.
After 60 s that replica's server was still 12,445 entries behind, so the part's other two faults were not tried. Nothing was lost or wrong.

**Cause.** Not traced, and the nodes' logs were not kept. `hot-2` ran next on the same machine and held, with 246 ms for a wiped disk and 389 at worst. These differ from `bench/table peak`, whose rejoin took 4 s:

- The machine's memory was untouched, and the audit's disks lie in memory. That [has stalled this part before](../hot-rejoins.md).
- `log_size` is fixed at 1 GiB, which is 6 s of this load. A log that has outgrown its room loses its right of way.

Run `hot-1` twice on one new machine to tell those apart.

**The part `narrow`** also broke promise 4 again, on four cores that were 9% idle, at a load average of 210. A replica was being rebuilt over a card with 2% of its bandwidth, and 22 waits were late, up to 1,765 ms.
That run cannot tell the product from the machine. Only its last four faults had a verdict.

**Test.** The audit's part. No smaller test shows it yet.
