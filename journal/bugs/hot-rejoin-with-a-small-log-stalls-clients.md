# In the audit, a rejoin at the hot load stalled clients for 7.8 s

Status: open

**Found by** `python3 -m tests.audit all DIR hot-1`, with seed 1, as the first run on a new machine of 32 quiet AMD cores, at 07b6b889.

**How it shows.** The primary crashes, and returns 2.6 s later. Uploaders wait 1.4 to 2.6 s for each reply, and for some ten seconds up to 9.2 s, while the processors are 70% idle.
After 60 s the group is not ready, so the part's other two faults are not tried. Nothing is lost or wrong.

**Cause.** The audit's disks lie in memory, and a new virtual machine is slow to get pages that it has never touched. They then take 95 to 130 MB/s of a load of 156. With that memory touched first, the part held three times of three.
[The trace](../untouched-memory.md) has the figures, and four fixes that it led to. A full log now [keeps its share](../disk-turns.md) of such a disk, and the joiner [runs ahead](../head-start.md).

**What is left.** One run at full size, on disks of 0.7 times the input, was ready after 48 s. The busiest uploaders waited 2 to 3 s for each reply with or without a fault, as they must at half of their demand, and small requests under 0.7 s. Two things are still ours:

- For three seconds, both backups' disks were full while their logs got almost nothing. Small requests waited 3.3 s, and uploaders then up to 8.7 s. We infer that Linux was writing back the source's cut and the joiner's copy at once.
- The source fell 5.7 s behind, since the other two disks set the pace. It then had to copy from the joiner. So on such disks the group may never be whole. The window would have to wait for a replica that writes for a repair.

**`hot-2` failed once, and we do not know why.** That was seed 2 at e084ec38, with touched memory, where seeds 1 and 3 held. Our filter dropped the verdict's lines. Its wiped disk had cost 222 ms, so the cause is probably near the crash of all three.

**It failed again** with that seed at 8242b48b, on 32 quiet cores whose memory was only partly touched, and [this time the verdict was kept](../figures-of-0.7.0.md#fourth-sitting-8242b48b). After all three crashed, clients waited 9.8 s, and one replica said a minute later that its disk was stuck. No loss was found.
Fourteen more runs of that part, at 52a983dc and on another machine, lost nothing and answered nothing wrongly. That does not prove the one failure harmless.

| Cores | Seeds | Verdicts | The longest pause with a majority, ms |
|---|---|---|---|
| 22, with little other work | 2, three times | All held | 255, 268, 348 |
| 32 busy ones | 2 | Held | 809 |
| 12, which were full | 2, seven times; 4, 6 and 8 | One held. Nine broke promise 4, and no other | 457 to 10,609 |

**Test.** `tests/cluster/test_ordinary_rejoin.py` has the expected failure, at a quarter of the size and on disks of 0.7 times the input.
