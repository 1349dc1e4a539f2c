# Did 0.5.0's new mechanisms hold on the real programs?

An independent model tester had two hours, from b6e892c on, after [another had mostly read them](testing-the-new-mechanisms.md). It ran labs on four cores of a busy machine, so no time here is a measurement.
"Faults" are drawn at random every few seconds: a crashed, paused or cut-off primary, a switchover, a killed runtime, a wiped disk, a power loss, and a power loss with a wiped disk.
Each run took about 80 s. It failed on a wrong answer, a lost write, an ended connection or a group that was not ready in 30 s, and its logs were searched for divergence.

## Found

| Bug | Found by |
|---|---|
| [A spinning server could not be restarted once its runtime had been killed](bugs/killed-runtime-blocks-a-forced-restart.md) | Faults during `restart --force` |
| [`MADV_DOFORK` undid `MADV_WIPEONFORK`](bugs/fork-advice-undid-other-advice.md) | A server that checks its own memory |
| [`bind` took the port of a lingering connection](bugs/bind-took-a-lingering-port.md) | Outbound connections until the ports wrapped |
| [A datagram from one family to the other ended every primary](bugs/datagram-of-two-families.md) | Reading |
| [A server that polls for input got it in tiny parts](bugs/polling-reader-slowed-its-uploads.md) | The trial of rounds, with 80 clients |
| [One backup's wrong memory spreads with a borrowed image](bugs/wrong-memory-spreads-with-an-image.md) | An earlier suspicion |

The first two are older than the mechanisms at which the trials aimed.

## What held

| Mechanism | Trial |
|---|---|
| Parked calls | A patched runtime parked one check in six, warm or not, even for a lone thread. All 316 system-call cases agreed with Linux, and so did the tests of Samba, Ganesha, PostgreSQL, Apache, nginx and Redis, and the audit's `cold` faults |
| The same, beside other calls | Threads compared their files with a model after random writes, truncations, holes, renames, copies and stores. Others shared one position under signals, or exited, ran `exec` or were killed while parked. Under faults, also with disks that lose unsynced writes |
| Deferred freeing | A full volume gave all its room back at once after `unlink`, `truncate` and `munmap` of a dense file |
| The repair of one block | With its threshold patched from 4 GiB to 4 MiB: about 45 rounds of bad blocks, old or just written, on one to three disks, read during crashes and power losses |
| The pool of pages | 30 processes that fork, `vfork`, `mremap`, `madvise` and `mprotect` pages of a few contents, also over files: 24 faults, and 200 restores under `check` |
| inotify, inheriting futexes, clocks and processor timers | Events had to match the folder. Owners of a robust lock were killed. No clock went back, and no timer fired early or never |
| Fair rounds, outbound TCP | 32,000 messages, half of them on outbound connections, read in eleven ways: edge-triggered, one-shot, `MSG_PEEK`, `MSG_WAITALL`, `FIONREAD`, after `EPOLLRDHUP`, before a reset. 20 faults, gateways' included |
| Dials and datagrams | 180,000 connections and 4,800 datagrams of up to 64 KB, under 15 faults. Peers on a gateway's host, on a replica's, behind a small MTU, and in another group that failed at the same time |
| Daemons | Seven that fork twice, ignore SIGTERM, crash or stop, under `kill`, `reload`, `restart --force` and faults. None ran twice or stayed down |
| `computation_limit` | 32 computations, endless or within a fifth of the limit, under faults. A reply came exactly when the file had the later write |
| A move to another runtime | 15 under faults, with one or both backups frozen, with `--force`, and beside 630 exports. Four more with one or two disks full |
| `prefill` | Killed, frozen, with its source crashed, or with damaged blocks, before six replacements. Each replica then served the right bytes |
| A move between pools | 32 faults between the reloads of single nodes, in any order |
| keepalived and short leases | The active gateway and the primary killed or frozen within 0.6 s, 21 times. The longest pause was 0.97 s |
| `log_size = "64MiB"` at 60 MB/s of uploads | 19 faults, on disks that lose unsynced writes, while the primary borrowed several images a second |
| Mapped files in a crowd | 50 to 90 processes, so that the files kept crossing the threshold, against a model in shared memory. Also with an 8 MiB cache, and as on Linux 6.1 |
| A group at rest | 57 trials of twelve faults, then a request, a new connection or a timer of the server's. The longest wait was 0.88 s |
| Import and export on threads | 14,000 items of every kind came back alike from a rebuilt replica. An export to a full disk failed, and said so |
| Restores in branches, forks ahead | The servers that check their memory and their mapped files, with up to 450 processes, under faults |
| IPv6 | The audit, with 23 faults. The trials of rounds and of dials. 13 changes of `virtual_address` beside a command that kept its sockets |
| Probes of a silent primary's kernel | No takeover at 5% loss, after a freeze of 35 ms, or with one link cut. One when the delay leapt by 40 ms, where the earlier build had none (one run each) |
| Blank blocks | A preallocated file was written in part, through loans, rebuilds and power losses. Its export matched, and all three kept its room |
| Quotas | Limits were set on 100,000 cold files while three threads renamed, exchanged, gave away and mapped them, under faults. The files counted for 5 users and 23 folders equalled a walk's |
| Parked faults in mapped files | The patched runtime again, with a timer's signals: all 322 system-call cases, 100 restores under `check`, and the servers that check their files and memory, under faults |
| Lost blocks | Twelve kinds of access to a block that was bad on all three, some across power losses: an error or the right bytes. With the one sound replica away, calls waited for it |

## The earlier suspicions

| Suspicion | Outcome |
|---|---|
| Exports during a move hang two replicas | Not seen |
| A borrower has no headroom | On a full disk the loan fails with ENOSPC, and the primary cuts for itself or leaves. Clients were served. The cost in latency was not measured |
| A returning copier meets overwritten blocks | Not seen, with `prefill` frozen for up to 5 s |
| Mapped files make every loan fail | Not seen, with zeros stored into holes |
| One backup's wrong memory reaches two checkpoints | **True**, as listed above |

## Seen, and left

- A removed sparse file gives its index blocks back only as it is freed. With one block in each MiB, half of a 200 MiB volume stayed taken for about 5 s.
- Cutting 600 MiB from a file took 1.5 s while another thread kept writing at its old end, since each share began there again.
- While any block is lost, no rebuild ends, as [documented](../docs/recovery.md#lost-blocks). With several lost, both backups twice left service for a rebuild, and only the primary ran the server.
- A power loss with a wiped disk waits for every listed gateway. So during a move between pools it waits until the new ones have been reloaded, and `status` says so.
