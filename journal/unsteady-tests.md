# Finding the tests that fail now and then

## Problem

One failure refuses a whole commit, and [each test may fail about once in 15,000 runs](gate.md). Repeating the suite cannot show so low a rate.

## Which tests run alone

Of 758 Python tests we marked 278 as `timed`, by reading each and its helpers: those that bound a pause at 3 s or less, count hand-overs, need a role to
stay, or must catch a passing state. A limit of 15 s or more was taken for a deadline. A backup suspects a busy primary after 60 ms, so on a crowded machine
any test may meet a takeover at any moment. Five more were marked later.

## Ways to hunt

Each test ran in its own process, on four cores of a machine whose load was 25 to 165.

| Way | Tests | Side by side | Runs | Failed |
|-|-|--:|--:|--:|
| Overload | Untimed, but for upgrades and the package | 9 | 417 | 0 |
| Overload | Timed, likewise | 3 | 200 | 0 |
| Overload | Ten suspects: Node, bad gateway paths, the audit's data path, loss | 5 | 235 | 0 |
| Overload | The ctest programs that use a clock | 3 or 4 | 226 | 0 |
| A node stopped for 80 to 350 ms, every 1.5 s | Untimed, with a group | 9 | 351 | 3 |
| The same, every 0.7 s | The same | 10 | 358 | 5 |
| The same, every second | The same, with upgrades | 10 | 444 | 3 |
| The same, after the fixes | The same | 10 | 499 | 2 |

Overload alone found nothing in over 1,000 runs. Stopping nodes found a fault in every hundred, so it is kept, as `tests/cluster/stalls.py`. It is in no stage, since it
is random. Its first version in the repository asked the lab a question while a node was stopped, and hung seven tests that were waiting for that node.

## Causes

| Test | How often | Cause | Cure |
|-|-|-|-|
| Three full disks | 4 of 28 in an earlier trial | One disk filled while the next was waited for. Use outgrew the size just measured | Mount all first, and measure again if refused. 0 of 40 since |
| Deleted files give their space back | 0 of 43 beside a changing `/tmp` | Probably [a late write](bugs/late-write-held-deleted-space.md), which unit tests show every time | The product |
| A new primary asks for a name again | 1 of 2 with stops | [EINTR from a socket's timeout](bugs/brief-stop-failed-a-name-lookup.md) | The product |
| A slow reader of a view | 1 of 2 with stops | [One slow checkpoint](bugs/slow-checkpoint-failed-a-view.md) | The product |
| A save outlasts a first process | 2 of 2 with stops | It polled for the primary's figures during an election | The harness waits for a primary |
| Any `lab crash` or `stop` of a role | 2 of 3 just after a crash | Nobody has the role during an election | The lab waits up to 5 s |
| A gateway names the lack of a primary | 1 of 3 with stops | With both backups stopped, the primary resigns after 240 ms, and then had to be found by its role | It is named beforehand |
| Stale files never show | 1 of 3 with stops | The running cover wrote its record again into the folder that the test was deleting | The folder is renamed |
| A full volume shows | 1 of 2 with stops | One reading of `status` fell in an election | It reads again until there is a primary |
| An export gets past a deadly entry | 1 of 2 with stops | A server that spins for ever lets no successor serve, and the test asked the primary | It asks both running copies |
| Status names a slow backup | 2 of 2 with stops | The verdict needs one primary for 20 s | `timed` |
| No process outlives its caller | 1 of 3 with stops | The kill came over 2 s late, amid five takeovers, and the caller had left | `timed` |
| `init` supplies attributes | 1 of 4 with stops | It required silence, and a slow start makes `init` say what it waits for | Only those lines are allowed |
| Two of three gateways cannot send | 1 of 4 with stops, 0 of 40 without | A takeover came every few seconds for 30 s. Probably each new primary starts the search for a way out again | `timed` |
| The audit's promise 5 | 1% of windows exceeded 6 ms | A window that was meant to be empty | One reading of the clock |
| A returning backup skips its long log | 1 of 50 | It asked for a checkpoint, but ran all 1.1 GB of log before the other backup had flushed one. That is the quicker way, and right. The count of borrowed images was also compared at zero | Its server is frozen, so only a copy can help. A second test waits for a borrowed image |
| A frozen backup leaves a server no time idle | Once, beside other work | It wanted two committed entries ahead of the server in half its readings. Rounds allow two at most, and the server runs them before a slow disk has committed them | It measures what it is about: the server runs, or waits for a processor, over 60% of the time, where the bug left it half |
| beanstalkd through two crashes | 1 of 160 | [Requests shared a microsecond](bugs/requests-shared-a-microsecond.md) | The product |
| Mappings follow the least machine | Once, under overload | It lowered the host's limit on a backup that had yet to make the first 57,338 mappings | It waits for the backup |
| A bundle's strands keep order, under ThreadSanitizer | 4 of 117 | Making its messages took half a second. A peer's link that idles so long after bulk is replaced, by design | It uses a gateway's link, which has less patience and is never replaced |
| A folder that two groups have | Once, in the gate | `init` ran before the other group's replicas listened, and rightly refused | Six such set-ups wait for them |
| Two expected failures | Never seen | A laggard keeps up on a busy machine, and one reading can miss a primary. Either would pass, which fails the run | `timed`, and reading for 3 s |

## Guests on a busy machine

The SMB mount passed alone, and failed 2 of its first 30 repeats, with "Connection timed out" from `mount`. The nodes' logs were silent. We first suspected a race in the guest's loading of ciphers, and
then the product. Loops that only mounted, or only loaded ciphers, showed nothing. A failed command now reports the guest's kernel log, and that named each cause at once.

| What the log showed | Cause | Cure |
|-|-|-|
| An uptime of 2,711 s after 110 s | The guest had measured its cycle counter while the host kept it waiting. Its 5 s to connect were then 0.2 s | It is told the rate |
| A panic, "IO-APIC + timer doesn't work" | Linux expects some ticks within a fixed number of cycles | `no_timer_check` |
| "crypto alloc failed, rc=-110", or a server that had given up, at a load of 450 | Linux shares the cores among sessions. Each node has its own, while all guests shared the tests' one, and one of them got 8% of a core. The ciphers' self-tests then took over a minute | Each guest has a session, and skips those tests. Ten rounds side by side fell from about 160 s to 85, though the machine's load fell too |
| "Host is down", 22 s after the mount began | The client loads its ciphers' modules amid its handshake, and gives that up after about 20 s | They are loaded first |

With those four cures the SMB mount passed 50 times in a row and the NFS mount 60, ten at a time on 14 cores, at loads of 100 to 330.

## Fifty passes are of one commit

`test_window.py` passed 55 times, and entered the gate. Meanwhile the window's floor had gone back from 512 KiB to 2 MiB, and five more rounds on the newer code failed four times: `status` did not name the backlog within 30 s.
The larger window holds most of what its 32 uploaders send, so [bulk waits only now and then](bugs/uploads-wait-when-disks-fall-behind.md). It is `slow` again. The other eleven tests that entered with it passed three or five more rounds each.

`test_ordinary_rejoin.py` stays `slow` too. It is an expected failure of a bound on a pause, under a quarter of the hot load, so it would need cores of its own for most of a minute.
Of the two tests of polling, the one that counts waking threads fails beside busy programs, as its heading says it will.

## Not explained

Node's sessions once ended with the drained replica leading. That did not recur in 26 more runs. `Succession::last_resort` was suspected, but it acts only if the leader has
no copy and no peer is sound, or its runtime keeps dying. An election is likelier. If one of the two remaining replicas stalls for 240 ms, the leader resigns. A drained replica and one that
lags by 100 ms are equally reluctant, so either may win, and a drained one hands back only to a peer that is level with it. That costs no answer, and the test now has cores of its own.

The missed bounds in the data path's and the gateways' tests did not recur in 186 runs at five labs on four cores.

## Linux as an unsteady judge

`FileHandle.ItNeverNamesASuccessor` failed once on Linux's side, with ENOMEM for a deleted file's handle. ext4 answers so while
another process is making a file with that inode number, and other tests share the disk. That is from our memory of its source, and was not reproduced. The case now asks Linux again after
ENOMEM. The runtime still gets one try.

## An echo that outran its crash

`Peers.ReorderingAndDuplicates` crashes the leader every 50 ms, and demands that it did so. Once, on a quiet machine, all 500 KiB were back sooner.
Each such test now also crashes it when a quarter is back, if it has not yet.

## A fallback whose files came late

`FallbackTest.EndsWithTheNextCheckpoint` failed once in a busy gate, and in none of 1,380 repeats by itself. It expects the old entries' files to be freed. But a log whose next file is not ready extends its last one,
so on a slow disk all 60 entries lay in the file that was still in use. Delaying each `rename` by 40 ms, with `strace`, gave the very same figures five times of five. The product is right, and the test's setup now waits for each file. Its check is unchanged.

## Three upgrades, killed a second too soon

`test_the_old_release_can_be_gone_back_to_until_the_switch[0.3.0]` failed once in the gate, and then passed 72 times by itself. Its harness killed each of three upgrades one second after that one had reached its step.
An upgrade gets there only by hearing from the other two, so one that was a second late waited for a dead peer, as it should. The harness now kills all three once each has said that it is there.
Three other tests still give their upgrades that one second.
