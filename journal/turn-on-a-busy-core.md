# Leaving a busy core

**Problem.** With 3,125 signed Samba sessions, a crash paused clients for seconds although the election took 20 ms. Earlier pages blamed the load of ending the dead machine's processes, which the lab then confined to two cores.

**How we knew.** A sampler noted what the runtime's turn was doing every 100 µs. After the crash, handing the turn to the next process took 146 µs of each request, where it had taken 6.
`perf` showed why: the new primary's turn was on one of those two cores. It had half of that core for 4.5 s, while about 25 others were idle. On a real machine, any busy neighbour would do the same.

**Cause.** Among many processes the turn [stays on one core](crowds.md#each-change), and a watcher set it free when it had to wait. That watcher read the waiting time of one process for 45 ms, and wanted 10 ms of evidence.
One process in 1,400 runs for a hundredth of the time or less, so the evidence took seconds. And a free turn moved only if Linux happened to balance during the next 5 ms.

| Option | Verdict |
|---|---|
| Read the core's own waiting time from `/proc/schedstat` | It counts every task's waiting, and needs a kernel option. Not built |
| Time the hand-overs by the coarse clock, which needs no call | Five ticks in a window would give about two false moves a second. Not built |
| Move the running process off its core | Linux then picks any other core, idle or not. Not built |
| **Time each hand-over, and wake the next process on any core but this** (e286ae54) | Waking is when Linux looks for an idle core. It replaces the free phase |

Hand-overs of over 200 µs are added up. If they, or the waits of one process that keeps the turn, come to a quarter of 25 ms, the turn moves.

| 3,125 signed sessions at 6,000 requests/s; single runs on an Intel virtual machine that ran nothing else | The worst pause in the 7 s after a crash |
|---|--:|
| Before, on 32 cores | 4,841 ms |
| After, on 16 cores beside a second lab. It also had [huge pages](one-core.md#the-runtimes-part) | 125 ms |

We did not record whether the turn met the dying processes in the second run. So it shows that the pause can be absent, and the profile shows the cause. Where the server's core is [overloaded anyway](one-core.md#the-rows-beside-their-limits), a crash still costs seconds.

**Cost.** Two readings of the clock for each hand-over, which we put at 0.5 µs, and only with 40 processes or more. Where every core is busy, the turn may move 40 times a second for nothing.
