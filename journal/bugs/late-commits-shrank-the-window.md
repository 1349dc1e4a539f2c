# Commits that others made late shrank the window, and uploads waited for seconds

Status: fixed

**Found by** [the run of 128 groups](../whole-fleet-placed.md#the-pauses-that-were-ours). No release has it.

**How it showed.** The hypervisor took two to four cores of a primary's machine, and its commits took 100 to 300 ms. Small requests were answered, but uploaders waited 2 to 6.6 s, for up to a minute.
`status --json` showed a window of 541 KiB, held by `commits`.

**Cause.** The window takes a late commit for a sign of its own backlog, and shrinks. Here the queue was in the machine's tunnel, which two other groups and all replies shared, so shrinking did not shorten it.
At its floor of 512 KiB it then passed a quarter of a mean group's uploads. We had [met and measured that before](../one-window.md), and had chosen 2 MiB for it.
[A later change](../floods.md) lowered the floor again, with a slower descent. That only put the collapse off by about a second.

**Fix.** The floor is 2 MiB again, and the slow descent is gone.

**Test.** `WindowTest.TheMeanLoadPassesAQueueThatOthersKeepFull`. Before the fix, its backlog grew without end.

[On separate machines](../hot-load-on-separate-machines.md#the-windows-floor), the larger floor had the shorter worst pause on all three sets that could carry the load, in few and noisy runs.

**Cost.** On a disk of 10 MB/s, a small request can again wait behind 2 MiB and not 1, which is 200 ms. So `ASlowDiskStaysBusyWithAShortBacklog` has its first bound again.
Commits of over 130 ms that no measured round trip explains still hold a mean group's uploads back.
