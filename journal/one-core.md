# Making the one core count

**Problem.** [A server keeps one core](several-cores.md), and with 3,125 signed Samba sessions everything waits for it: logons, crowds, and a copy that catches up.
Most targets below are still missed.

Profiles are from `perf` on four cores of a busy Intel virtual machine without hardware counters, at load averages of 60 to 300, with 2,000 sessions and one backup. Trust their shares more than their sums.

## The rows, beside their limits

One run each of d45deec0 (before) and 4989297d (after), in turns, on an otherwise idle AMD virtual machine of 32 cores. The latter also has a new rejoin, and the first version of strangers.
Three labs ran side by side, on 14, 10 and 8 cores, to fit the time that we had. They shared the cache and the memory's bandwidth, so the figures are worse than [a lab's alone](crowds.md#through-all-the-faults).
The faults' row was cut off after its second crash, and the earlier build's logons had not ended after 190 s.

| Row of `bench/table` | Before | After | Target | The limit, and how it is counted |
|---|--:|--:|--:|---|
| `samba-flat-out`: logons a second | 49 | 71 | 100 | 250: smbd's own 4 ms. Linux's fork allows 140 to 210 |
| Requests a second, from 20 s after they all began | 2,279 | 2,726 | 10,000 | 11,000 to 18,000: smbd's own 55 to 90 µs |
| `samba-faults`: all begin work, s | 19.2 | 21.3 | 1.4 | 1.6: smbd's own extra 1.1 ms for each of 1,400, if nothing else were asked |
| Pause through checkpoints, ms | 1,963 | 4,187 | 150 | |
| Two crashes | 1,165; 3,379 | 518; 788 | 150 | An election takes 20 |
| A rebuild; its seconds | 12,038; 59 | 1,995; 67 | 150; 15 | [Below](#catching-up) |
| `samba-logons`: 1,000 have logged on after, s | | 60 | | The others leave the core a third of its time, so 27 at today's 9 ms |
| The others wait meanwhile, ms | | 929 | 300 | |
| The 1,000 begin: they wait; the others | | 6,483; 2,059 | 1,400; 300 | |
| They leave: until all are gone; the others wait | | 15,158; 226 | 1,400; 300 | 11,000 at today's 3.7 ms, in that third |
| `samba-uploads-memory`, encrypted: MB/s; saves' p99 | 395; 99 | 493; 49 | 500; 30 | Bare 742 to 911; 11 to 20 |
| Signed with CMAC | 278; 129 | 354; 88 | | Bare 437 to 536; 11 to 16 |

Bare moved by a fifth between the two runs, so the uploads show no gain. The flat-out figure lies inside the start of work, which lasted as long as the warm-up. It says nothing of the steady rate, and the row now warms up for longer.
The pause through checkpoints also began 25 s after the start, and may be its tail. We have not told those apart.

### Later

One run of 522b5d74 with its switches off, which has all the changes below. Two labs ran side by side, on 16 cores each of an AMD virtual machine, whose host withheld 92 s of processor time.
The uploads ran alone, twice. `samba-flat-out` did not fit in the time.

| Row of `bench/table` | Result | Target |
|---|--:|--:|
| `samba-faults`: all begin work, s | 16.7 | 1.4 |
| Pause through checkpoints, now without the tail of that start, ms | 925 | 150 |
| Three crashes | 765; 1,784; 2,740 | 150 |
| A rebuild, and two returns | 4,027; 4,185; 7,017 | 150 |
| Ready after, s | 51; 78; 63 | 15 |
| `samba-logons`: 1,000 have logged on after, s; the others wait, ms | 41; 456 | 300 |
| The 1,000 begin: they wait; the others | 3,774; 1,044 | 1,400; 300 |
| They leave: until all are gone; the others wait | 11,746; 274 | 1,400; 300 |
| `samba-uploads-memory`, encrypted: MB/s; saves' p99 | 440 and 486; 55 and 56 | 500; 30 |
| Signed with CMAC | 358 and 346; 87 and 89 | |

So only the wait of those who stay while a crowd leaves is within its target, and the pauses of rebuilds and returns are no shorter than before.

**All these pauses have one root: 6,000 signed requests a second fill the core.** With one lab alone on 32 Intel cores, 039f0699 kept the server's core 98% busy. Its worst pause through checkpoints was 383 ms, and 50 to 140 ms in calm seconds.
The 4,187 ms above was therefore most likely the tail of the start. A host that is a few percent slower has a standing queue, and each lost moment stays in it.

A joiner then gains nothing, and the primary [rests for a quarter of the time](../src/replica/README.md#overload) until it has caught up. That overloads the server for a minute, which we take for the pauses of rebuilds and returns. We did not trace them in this run, but [did later](resting-beside-a-crowd.md).
Without the rest, the group would stay unprotected for as long as the load lasts, so it stays. The cure is the manual's size of 4,000 requests a second for a group.

On those Intel cores, 3,125 sessions logged on at 94 to 103 a second, and a backlog was served at 6,900 to 7,500 requests a second. smbd's own code takes 77 to 92 µs a request there, and 76 when it runs bare with two sessions.
So 10,000 a second would leave the runtime and the switch about 15 µs, where they take 50 to 60.

## The runtime's part

A thread sampled what the turn was doing every 100 µs (5388726b). These are µs a request, with 3,125 sessions at 6,000 a second, on the primary before the changes.

| smbd | Calls on paths and attributes | Entries | The switch | Its sockets and `epoll` | Choosing threads and turns | Reads and writes | All |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 91 | 15 | 12 | 11 | 8 | 8 | 5 | 155 |

| Change | What it gained by itself | What it costs |
|---|---|---|
| The runtime's code on huge pages, from 40 processes on (eff95aa8). The linker now leaves gaps in the addresses, and no longer pads the file | One backup with it and one without ran the same log. The runtime's time fell from 0.52 to 0.49 of smbd's, in means of six samples: 2.4 µs | 6 MiB in a crowd, where `perf` then needs `addr2line` for the runtime's symbols |
| Its globals on a huge page, in the same commit | Not measured apart | Up to 2 MiB. Its tables of relocated pointers stay writable |
| No entry for input while two rounds wait and the server has a backlog (bc5a0d42). There had been 0.9 entries for each request | Entries took 4 to 7 µs of a request, for 6 to 8 in the lab beside it | Such input is acknowledged up to 3 ms later. It would have run after those rounds anyway |
| The same when the server is 2 ms behind (80d11755) | Not measured | |
| `/proc/self/fd/N` in one step, not five (df93c09b) | `getxattr` fell from 6.5 to 3.3 µs, in different runs: about 2 µs a request | |
| A process is found through its first thread, in the same commit | Not measured. The tree had 0.5% of the profile | |

Together that is about 7 µs, or 4% of a request. I had hoped that warming the next process on a second core would gain a third. But with two sessions, where nothing is cold, a request still takes 122 µs, and it has no large transfers to sign.
The time goes to instructions, so that was not built.

A process that ends takes 4.3 ms of the core. smbd's own code is 0.8, and its page faults 1.1, as every library runs its destructors. Taking those faults ahead on another core would leave 1,000 exits at over 3 s, so that was not built either.

## A request

| µs | 12 sessions | 2,000 | 2,000, in their first 6 s of work |
|---|--:|--:|--:|
| smbd's own code | 55 | 91 | 159 |
| The runtime's | 39 | 56 | 123 |
| The kernel: switches | 7 | 11 | 16 |
| Faults, mappings and signals | 5 | 4 | 61 |
| The rest | 3 | 6 | 15 |
| **All** | **109** | **168** | **374** |
| System calls, from a trace of 300 sessions | | 19 | 41 |

A call that takes 85 ns in a loop takes 2 to 3 µs here, because each switch empties the TLB and the caches have moved on. No line of the runtime has over 2% of a request.

| Option | Result |
|---|---|
| The runtime's code and constants on huge pages (4716e88), now on Intel | One backup took 5% and 4.5% less than the other, in medians of 12 samples. It pads the program by 3 MB |
| Only its code, and only in a crowd (b2c093cd) | 2%. Dropped, since it also hides the code from profilers |
| Wake the next process early on another core, to fill that core's caches, and move the turn there | Not built. The first column is about the best that it could reach, which is 1.5 times, before the runtime's state has crossed between cores |

## A logon

| ms | Before | With first faults on another core |
|---|--:|--:|
| smbd's own code, and the runtime's | 6.9 | 6.6 |
| Page faults on the server's core | 2.3 | 0.7 |
| Mappings, switches and other calls there | 1.6 | 1.5 |
| On other cores: Linux's fork | 4.7 | 4.2 |
| On other cores: finding the pages, and taking the faults | | 2.7 |

A child that was forked ahead now rests for 8 ms by the logged clock. Meanwhile it reads the page maps of two elder siblings, maps the files' pages that either has, and copies the pages that both have written.

- An earlier trial learned once, from the first child. That goes stale as the parent's heap grows. Two recent siblings need no shared state.
- Those siblings were warmed too. With one model, every page that any child had written would be handed down for ever. With two, a page that under half of them write stays rare.
- Only pages that are the child's own already are copied, so checkpoints and sweeps see no difference.
- The work goes in steps of 16 pages, and is dropped when the child's turn comes. So a slow core costs nothing but the gain.

On the busy machine that alone took logons from 34 and 47 a second to 64. The parent's rest of 12 ms then capped them at 83, and it is now 7.4; that step was not measured apart.
Seven tenths of the fork are Linux entering 741 mappings in trees that hold every relative's.

## The start of work

I had expected the remapping of grown tables to be most of it. It is about 65 of the extra 206 µs. The rest is real work: the calls for each request double, as the sessions break each other's leases.

| Option | Why it was not built |
|---|---|
| Show a remapped table whole, on another core, after the turn | By the profile a remap is followed by about nine faults of 15 µs. Moving the process twice and unmapping all 900 pages at the next remap would cost as much |
| Grow the mapping in place, and keep its page tables | At most half of those faults, or 7%. The pages must be out of reach between `munmap` and `mmap`, and protection is fragile beside userfaultfd |
| Leave common pages to Linux's own faults | It maps no neighbours in a range that userfaultfd protects, and an evicted page would come back writable unseen |

So the crowd's own wait [stays](bugs/crowd-that-begins-at-once-waits.md). What can be chosen is who waits.

## Who goes first

Before, a busy connection that had worked all morning stood in one rotation with the whole crowd. Now a connection is a *stranger* until it has had input in six periods of 2 s, and strangers get a quarter of the time while others wait.

| Variant | Those who were working wait, in the model of `turns_test.cc` beside 1,400 that begin |
|---|---|
| Strangers stand apart only in the costly line | 6,003 ms. At their first price they seem light, and fill that line |
| **In both lines, with a debt that follows their true times** | 152 ms. The crowd's own worst is 10.8 s |

Silence cannot tell the two kinds apart, since a slow worker is silent for longer than a newcomer. Nor can the time that each has used, since one logon costs as much as a slow worker's minute.

The model flattered it. With three periods, the real row above kept the others waiting for 2,059 ms. Two causes were found by reading. A logon that queues spans three periods by itself. And a new process runs out of
its share after 38 calls, so most of the crowd's work came in its threads' later turns, which were not counted against it. Both are mended.

With both, they wait [1,044 ms](start-of-work.md#those-who-were-working).

## Sweeps

On four cores, a sweep that met the start of work took three quarters of the servers' time, and the worst pause was 17 s, for 6 without. It asked the host about each of a process's 741 regions by itself, which was about half of its 2.5 ms.
It now asks once for each huge page. That gain was not measured apart.

## Catching up

A copy that starts *B* seconds behind a server that is busy for a share *u* of its time is ready after *B* / (1 − *u*). The checkpoint, its copy and the restore make *B* 10 to 12 s, and signing makes *u* 0.8 to 0.9 at 6,000 requests a second.
That is 50 s or more. 15 s needs *u* under 0.3, so no work on the restore can reach it.

Restoring 2,400 sessions took 4.6 s on four cores. For each, one thread first spends 0.6 ms: about 0.25 on its regions, 0.15 on finding its pages, and 0.15 on reading them ahead. Filling it takes 1.6 ms, on all cores.
Overlapping the first three would save about one of those 10 to 12 s, and was not built. A replay cannot use more cores for the same reason as [the server](several-cores.md).

A profile on 32 cores showed what four had hidden. Of a restore's 5.6 s, 1.75 were on one thread, 1.5 went to forking and filling, and **2.2 to 23 cores that spun on the lock of the runtime's heap** while they planned their forks.
Showing the restored crowd its pages took another 0.5 s in the same way. Those carriers now keep the small blocks that they free, and up to eight read the pool side by side, which had taken 0.5 s (30410b87).
So about 3 s should be left, but **no restore has been timed on that many cores since.** It cannot bring the time to be ready near 15 s, for the reason above.
A cache for every carrier would have been simpler. But the turn would then get cold blocks in place of the one that was freed last, and thousands of processes would each hold some.

## Large uploads

| ms of processor time for each MB | Encrypted | Signed |
|---|--:|--:|
| smbd's own code | 0.90 | 1.75 |
| The runtime: copies; the hash; the rest | 0.37; 0.21; 0.26 | 0.40; 0.28; 0.23 |
| **The server's core, with the kernel** | **1.95** | **2.82** |
| The primary's main thread | 1.87 | 1.90 |

So two threads are full at about 510 MB/s. A save is four requests, and each can wait for one whole write of 8 MiB, in which smbd decrypts for 7 ms or checks a signature for 14 without a call.
Smaller writes should have shortened that. But with `smb2 max write = 1048576` (`samba-uploads-small-memory`, one run), encrypted uploads ran at 528 MB/s with a p99 of 46 ms, and signed ones at 372 and 77.
So the size of a write explains only 10 ms. We take the rest for waiting behind two rounds of a full server.

**GMAC cannot be had.** Debian's Samba 4.17.12 and 4.22.11 both ignore it, and say that it reuses nonces when sessions are bound. With 4.22, on a busy machine, a MB took 2.6 ms of the server's processor time with CMAC, and 1.4 encrypted.
