# Fifteen tests that were eased, or could not fail

A reading of the changes that led to 0.5.0 found fifteen such tests. A model tester, who wrote none of them, checked each.
Every run had four cores of a machine whose load average was 40 to 90, so none says anything about the length of a real pause.

| | Test | Result |
|---|---|---|
| 1 | A primary resigns beside a backup that is being rebuilt | Hid a bug, now fixed |
| 2 | Three upgrades refuse alike | The same |
| 3 | Three tests that were marked `timed` | As strict |
| 4 | The simulator's `lose_two_logs` | Hid a bug, now fixed |
| 5 | A laggard skips its long log | Restored |
| 6 | The simulator's narrow paths | Restored, up to the forced restart |
| 7 | The audit's parts for Samba and PostgreSQL | Restored |
| 8 | A busy server beside a frozen backup | Tightened, and it catches the bug |
| 9 | A small `burst_bytes` | Hid nothing in these runs |
| 10 | The tests of succession | As strict, but for the meter's own four |
| 11 | Kept states | Restored |
| 12 | The simulator's expected failures | Restored, with gaps |
| 13 | The themes `crowd`, `cuts` and `rest` | They run, and `crowd` has a bound |
| 14 | Planted bugs | All 23 are caught |
| 15 | Steps that ended early in silence | Counted, and narrowed |

**1.** c48f66ad made the test wait for a restarted backup to count. A story now shows [the stall](bugs/restarted-backup-waits-for-an-unsent-entry.md)
that it had met, in five seeds of five, and in none without the restart. The bug is fixed, and the wait is gone.

**2.** c261f369 asked for one refusal where there had been three. A new test holds two upgrades back until the first has refused, and wants all three to name one entry.
[They did not](bugs/a-late-upgrade-misses-the-refusal.md), in 50 runs of 50. That is fixed, and all three are asked for again.

**3.** Their assertions are unchanged. The verdict on a slow backup needs one primary for 20 s, so that mark is fair. The tests of mute gateways and of
`exec`'s caller each passed 4 of 4 runs with `-p tests.cluster.stalls`. They [had failed](unsteady-tests.md) 1 of 4 and 1 of 3, so that cleared neither. After the fixes to detours and to `exec`, a second tester saw them pass 14 of 14 and 7 of 7.

**4.** f3e4ba88 spared a log while the only whole replica was being rebuilt. A story now shows that [such a disk is not enough](bugs/a-disk-in-mid-rebuild-is-not-enough.md),
in five seeds of five, and that it is if the rebuild has not begun. The bug is fixed, and the excuse is gone.

**5.** Since 553270ce the laggard is frozen, so this test no longer has a live backup return to a long log. The old form passed its one run here, and rejoined in 2.3 s.
But it demands a copy where running the log is right too, and had failed 1 of 50 for that. Now a second case has a live backup be ready in a minute, with one copy at most. The second tester agreed.

**6.** c1b02c74 widened every path before `poison_the_past` and `replay_differently`. With every seed made to run one of them beside a laggard's narrow path, 1 of 600 failed:
the group was not healthy 90 s after a forced restart. That fits the reason given, a path narrower than the load, but it was not traced. Both steps now keep the narrow path, which is widened only before that restart. None of 1,200 seeds failed.

**7.** Samba lost five kinds of fault, and most of its checkpoints. One run of those five, with `--load 300 --log-size 256MiB --volatile-disks`, reached a verdict:
promises 1, 2, 3, 5 and 6 held. Promise 4 did not, with a pause of 4.2 s, but the processors were never idle. Both servers' parts are now as they first were. They have yet to be run on a quiet machine.

**8.** By reading only. The bug left the server working half the time. Since 95202977 the test wants 60% in the best second of fifteen, of any thread, and counts time in a processor's queue.
So a crowded core could hide the bug. A planted rest of 55% of the time failed it in 4 runs of 4, at a load of 100. It now takes its mean over five seconds.
The second tester would ask for 70%, but the manual lets a laggard cost a quarter of the time.

**9.** With the shipped 128 KiB in every seed, none of 200 failed. `NodeStory` passes with it too, if `start_busy` sends entries that are larger in proportion.
Both keep the small figure, which reaches the probes at less cost.

**10.** The ten tests in `verdict_test.cc` keep the delays and limits that they had in `succession_test.cc`, and several watch for longer. The four tests of `DelayMeter` went with that class,
and `verdict_test.cc` checks no mean as exactly. The simulator's `time_worked()` is still 0, but `ALeaderThatIsLateThroughItsOwnWorkStays` covers that excuse.

**11.** With the layouts and folders of 0.5.0 in `tests/formats`, `test_kept_states.py` has two cases. Both pass.

**12.** `expect-bug` was given a stand-in for the simulator. It fails on another violation or a crashed seed before the sign, on a simulator that dies, and if the sign never comes.
It ignores what follows the sign. The hand-over's sign is in the closing tally, so seeds 1 to 500 of `loss` are all judged. Two gaps are left.
Any miss of promise 4 passes for the known one, even a stall without end. And a hand-over counts as needless even in a seed where only one replica's paths are lossy.
Today that hides nothing: 23 hand-overs remain without those seeds.

**13.** A violation in any of the three themes now fails a test. `simulation_crowd` expects [a bug](bugs/crowded-machine-moves-primaries.md). About 30 of 300 seeds change their primary, and more than 45 fail it.

**14.** On dfde5bb7, `plant-bugs` caught each of the 23 by the check that its patch names. The last to show were `no-wait-for-leases` (seed 322), `lost-log-whole-at-once` (246) and `vote-by-disk` (219).

**15.** The tally has a line that begins "ended early" for each reason.

| Exit | Without it | Now |
|---|---|---|
| `upgrade`, after a poison or a divergence | None of 1,200 upgrades failed: 170 had a poison, and 153 a divergence | Gone |
| `fail_at_rest`, under strain without loss | None of 750 failed | Gone |
| `fail_at_rest`, after a poison | None of 38 failed | Gone |
| `fail_at_rest`, on lossy paths | 14 of 750 clients took over 400 ms to connect. One lost SYN would do that, but they were not traced | Counted |
| `fail_at_rest`, with a connection left | Not tried | Counted: 4 of 200 seeds |

The tally also shows an older exit that is much wider: a quarter of all seeds end after a divergence, before any test of promises 4 to 6.
