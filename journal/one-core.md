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

Their gain on the real row has not been measured. With only the first, 1,100 who were working still waited 2.3 s as 600 began, at a load average of 180. Two later runs at about 300, with and without strangers, never got their 600 logged on within 45 s.

## Sweeps

On four cores, a sweep that met the start of work took three quarters of the servers' time, and the worst pause was 17 s, for 6 without. It asked the host about each of a process's 741 regions by itself, which was about half of its 2.5 ms.
It now asks once for each huge page. That gain was not measured apart.

## Catching up

A copy that starts *B* seconds behind a server that is busy for a share *u* of its time is ready after *B* / (1 − *u*). The checkpoint, its copy and the restore make *B* 10 to 12 s, and signing makes *u* 0.8 to 0.9 at 6,000 requests a second.
That is 50 s or more. 15 s needs *u* under 0.3, so no work on the restore can reach it.

Restoring 2,400 sessions took 4.6 s on four cores. For each, one thread first spends 0.6 ms: about 0.25 on its regions, 0.15 on finding its pages, and 0.15 on reading them ahead. Filling it takes 1.6 ms, on all cores.
Overlapping the first three would save about one of those 10 to 12 s, and was not built. A replay cannot use more cores for the same reason as [the server](several-cores.md).

## Large uploads

| ms of processor time for each MB | Encrypted | Signed |
|---|--:|--:|
| smbd's own code | 0.90 | 1.75 |
| The runtime: copies; the hash; the rest | 0.37; 0.21; 0.26 | 0.40; 0.28; 0.23 |
| **The server's core, with the kernel** | **1.95** | **2.82** |
| The primary's main thread | 1.87 | 1.90 |

So two threads are full at about 510 MB/s. A save is four requests, and each can wait for one whole write of 8 MiB, in which smbd decrypts for 7 ms or checks a signature for 14 without a call.
Smaller writes (`smb2 max write`) should shorten that, but were not tried.
