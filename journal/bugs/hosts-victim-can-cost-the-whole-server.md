# When the hosts killed an idle process for another's growth, the group could kill the whole server

Status: fixed

**Found by** the gate. 0.7.0 has the cause too, but seldom met it.

**How it showed.** One process holds 100 MiB and is idle. Another maps 100 MiB, fills it and computes, and a stand-in for the OOM killer ends the idle one's carrier on every replica.
The group killed the idle process, but the replays still died. It then killed the whole server, and often the replays died even after that.

| Programs | Runs on a busy machine | Ended with the whole server's death |
|---|--:|--:|
| 0.7.0 | 78 | 0 |
| 7e5c8f33 | 84 | 0 |
| 4b966df2, which changed the counting points | 24 | 3 |
| dc86395c | 48 | 10 |

**Cause.** A host's kill is noticed some time after the growth that provoked it. If an entry ends in between, its digest may let output leave, and no `Kill` can reach back beyond that.
Every replay then had to hold both processes' memory until the `Kill`, and died on the way. A trace showed it: the fill was in entry 160, the deaths in 160 or at the opening of 161, and all three `Kill`s in 161.
4b966df2 gave the fill's `rep stosb` a counting point, so the entry could end between the fill and the computation. A call there, or a slow killer, does the same in 0.7.0.

**Options.**

| Option | Why not |
|---|---|
| Let a `Kill` reach back over entries that showed nothing | In one trace the entry had opened a window, and in a busy server it has other clients' replies |
| Drop the victim's memory early, or let the runtime outlive its carrier | The victim may run again before the `Kill`, and its end reads its robust futexes |
| **Keep the victim's memory on the disk until the `Kill`** | Chosen. A restore on a short host does so already, and the server cannot tell |

**Fix.** A `Kill` that could go no further back is passed to the runtime with every earlier entry. Between entries, that moves what the victim has touched to a nameless file.
The first `Kill`, at the point of the death, does not, since it is enough for a process that has itself grown. A death while the server was idle now also counts as having got beyond the last output, if replays die of the same process.
Without that, a late killer left the group waiting for its operator.

**A second cause** showed in 1 of the next 55 runs. The checkpoint that follows a `Kill` forked the other process amid its request, and the stand-in took that fork for a second large process.
The cut was tried again each second, the request hardly advanced, and after three the group killed that process too. But the log had needed no checkpoint. A `Kill` now asks for one cut only, if that is deadly.

**A wrong guess.** We first blamed a woken thread that overtook the victim. The test had been eased meanwhile, by mapping the memory in an earlier request. It has its first form again.

**What is left.** Shared memory, stacks and pages that relatives share stay in memory, and so does everything if the disk lacks twice the room. The runtime of 0.7.0 moves nothing.
A killer that is slower than a whole replay lets each life get further than the last. Those deaths count as accidents, so nothing is killed, and the group serves only between them. A starved stand-in showed that once in 45 runs.

**Tests.** `test_the_process_that_the_host_chose_is_killed`. `test_that_holds_if_the_host_strikes_only_after_the_growth_was_answered` failed in every run before the fix. It needs a prompt stand-in, and so is not in the gate.
`DoomedProcess.IsReplayedWithItsMemoryOnTheDisk`, `LogSurvey.TellsTheRuntimeBeforehandOfAKillThatCouldGoNoFurtherBack`, `Deaths.OneWhileIdleGotFurtherIfReplaysDieOfTheSameProcess`, `Deaths.AKillAsksForNoSecondCutIfTheFirstWasDeadly`.

**Cost.** Such a replay writes the victim's memory to the disk, and again whenever the victim has touched a quarter as much. Clients wait meanwhile.
