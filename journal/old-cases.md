# Are the bugs of earlier releases still fixed?

Model testers have left 322 scripts, each of which shows a bug of 0.2.0 to 0.6.0 or a job that a user may want done. 261 have a control, which leaves out the trigger.
They are kept outside the project. A model tester who wrote none of the code ran them all on 3406970f, six at a time on four cores of an overloaded machine, with load averages of 100 to over 1,000.

302 scripts were right at once, and so were 257 controls. None needed `hold_clock`.

| Scripts | Result | Cause |
|---|---|---|
| A child fills shared memory | The group killed the server, in 2 runs of 4 | **The product.** [It is fixed](bugs/dying-childs-shared-memory-got-the-server-killed.md) |
| A forced restart amid a replayed computation; a roll from 0.5.0 | They ran out of time, and were right when run with fewer beside them | The machine. The second had to build 0.5.0 first |
| An old connection's bytes reach a new one | It and its control could not set up | The script. This kernel begins the new connection above the old one's numbers. A copy that chooses the first number with `TCP_REPAIR` was right, in the one run of two that could set up |
| Samba's lists that go by inode number | It could not set up | The script. `init` refuses, which is the fix |
| A dial that opens across a stall | All 300 lines arrived, but after 8.1 s, and the control's after 6.5 | [The script's own loop](checking-0.7.0.md#the-dial-that-seemed-late) |
| The control of a gateway with a replica's name | Failed | [The script](testing-0.7.0.md#the-cases-of-earlier-releases), as before |
| A long loop's first run; a view of a long access list | They show their bugs | Both are listed, as [a known issue](bugs/busy-loop-freezes-the-server.md) and [a limit](bugs/view-refused-long-access-lists.md) |
| A login shell over SSH; a port that INPUT rules drop | They fail | The manual says that there are no terminals, and that those rules see no client |
| Four that need an Intel processor, and the control of one | Not run | |
| A pipelining client beside light ones | Waits of up to 1.9 s and 1.7 s in two runs, where it allows 1.5 | **No verdict.** The cores were never free. Before its fix it had 1.6 to 3.1 s |
| Five that bound waits under the mean load: cold reads, a rewritten file, its rebuild, a lossy link and a greedy client | They missed their bounds twice | **No verdict.** One waited 3 s before its fault had begun. The two that report on their connections found them intact |

Five scripts that miss their bug now and then ran twice more, on b1162376. One of those runs stalled, which showed [a known bug](bugs/doubt-with-no-agreed-checkpoint-stalls.md) on the real programs for the first time.
The testers' nine checked loads, of histories, files, memory, streams and shared machines, each ran for one and a half to two minutes on that commit, and found nothing. The one for files needed `show_snapshots`.

**Overload found what quiet runs had missed.** The kill for memory had been right in the last full run. It needs a carrier that is slow to die. A test of `upgrade` likewise [failed only on busy cores](bugs/paused-upgrade-left-the-runtime-frozen.md), for a reason that an earlier fix had guessed wrongly.

## Again, on the final code

On 52a983dc, the 172 scripts of losses, wrong answers and guards, and of 0.6.0's other bugs, ran once more, seven at a time on four busy cores. 171 were right, and so was the copy that uses `TCP_REPAIR`.
The child that fills shared memory ran four times. The server kept its connection in all four, but in two the answer came after the script's 20 s. In earlier such runs the group had needed several replays to find whom to kill.

The six timed scripts then ran one at a time. Simulators still kept their four cores busy, so a miss may be the machine's.

| Script | Bound | Result |
|---|---|---|
| A greedy client | A p99 of 100 ms | 51 ms |
| Downloads of a rewritten file | No wait of 1.5 s, and a p50 of 50 ms | 383 and 33 ms |
| Its rebuild | 50 MB/s, and no wait of 1.5 s | 125 MB/s, and 123 ms |
| A gateway's link that loses 10% | No wait of 1.5 s | **2,230 ms,** after 760 with no loss. A second run had 479 |
| 64 cold readers | A p99 of 50 ms for the others | **99 ms.** With as many cached readers it was 94 |
| A pipelining client | No wait of 1.5 s, in five rounds | **1,737 and 1,555 ms** at worst, in two runs. The other eight rounds had 522 to 1,269 |

The last has now missed in all four runs. One read of 16 KiB holds 780 of its requests, which [take about a second](bugs/pipelining-client-came-to-seem-free.md) on busy cores, so it has little margin. It needs a run on idle cores. On four cores of a faster machine, beside other work, dc86395c later had 277 to 710 ms in five rounds, and 267 to 494 with [corrected prices](start-of-work.md#the-second-trace). That one read is the bare server's too.

## The known losses

Each row of the README's table "Data or answers" should have a failed attempt in the history, or a proof, and a test that is expected to fail. The bold ones were lacking.

| Row | Attempt or proof | Expected failures |
|---|---|---|
| [Samba under the runtime of 0.6.0](bugs/old-runtime-runs-before-output-is-acknowledged.md) | **8406e653**, which gave one lock to two clients | **One** |
| [NFS's early restart](bugs/back-off-counts-towards-a-restart.md) | **2ff1b880**, which left the clock too late for Kerberos | One for a back-off, and **one for outages that add up** |
| [A long computation](bugs/computation-counts-against-clients.md) | 953b7c92 | One |
| [Waits that count against clients](bugs/some-waits-still-count-against-clients.md) | 5020bd85 and fafba9bb. The page had named the wrong commit | One for a SYN, and **one for a turn**. A route that moves has none of its own |
| [A very large file on full disks](bugs/a-save-that-seems-over-keeps-no-room.md) | No attempt. The blocks do not exist twice, and [a tester agreed](no-fix-verdicts.md#the-second-review) | One |
| [A save in place](bugs/save-in-place-left-neither-version.md) | a8f10b31 | One for holes, and **one for growth** |
| [A bad chip](bugs/primary-alone-answers-from-wrong-memory.md) | 6a4ee5f5 | One. A byte that a sweep misses has none |
| [Eight crashes](bugs/crashes-got-an-innocent-request-killed.md) | 58fe3c40 | One |
| [NFS's free space](bugs/nfs-clients-see-one-quota.md) | f3d19af2 | Two |

We looked for a small fix of three rows, and found none. Outages that add up must be held, leapt over or ended by a restart, and each breaks something. Eight crashes at one size are all that a hidden limit shows.
And an event loop's deadlines appear in no call, so input that is shown before each of them would end the fairness between clients.
