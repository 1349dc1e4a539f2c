# What a crowd of processes costs

**Problem.** With [3,125 Samba sessions](many-processes.md) the server's core carried 3,439 requests/s of the 6,000 offered.

Unless stated, figures are CPU time, with the whole lab on eight cores of a busy machine (AMD EPYC, a virtual machine without hardware
counters). They move by a quarter with the neighbours' use of the cache. So a local policy was tried on one backup and
compared with the other, which runs the same log at the same moment. That resolves about 2%.

## The roofline

| µs a request, at 3,125 sessions | Bare | Protected, before |
|---|--:|--:|
| smbd's own code | 84 | 105 |
| The runtime's code | | 89 |
| The kernel | 96 | 124 |
| **All** | **180** | **318** |

So smbd alone takes half a core at 6,000 requests/s. This office mix makes about 19 calls a request. The earlier trial's load asked for no
leases and made 12, with 54 µs of smbd's own.

## Stores to mapped files

A quarter of the time went to finding out what each process had stored in Samba's tables: a signal, one or two changes of protection and two hashes
for each page. A page stayed open only if its process stored there again soon. But 1,400 active processes meet 1,500 pages at random.

| Option | |
|---|---|
| Keep each process's pages open for longer | Tried before, with no gain: each turn then hashes them all |
| Scan the page map for written pages | Needs Linux 6.7, and still takes a fault for each page and turn |
| Leave the pages writable for all, and hash them after each entry | 11 MB, thousands of times a second |
| The same, four times a second | Chosen. The hashing takes 1 to 2% |

When a file is settled must follow from the log, so the rule counts regions and processes: 64 of each. Which pages are *common* stays local
policy, since the sum of hashes does not depend on when they are looked at. A checkpoint now holds the unsettled sum.

The price is that such a file's time, and its part in the digest, may lag by 0.25 s. So a checkpoint or an export may hold stores
that no digest has yet confirmed, as a checkpoint does for all private memory. Durability never rested on the digest, and
no output leaves unconfirmed. `stat` still settles a file whose time has not moved within that interval. Linux moves it only at the first
store after a write-back.

## Each change

| At 1,000 sessions | µs a request |
|---|---|
| Before | 203 |
| Common pages | 160 |
| A parent patches the call sites at which its children trapped, so that they share those pages. The heap keeps small blocks of one size together, and large tables and all buffers on huge pages. Checks of addresses remember libraries' regions too | 125-150, and not measured apart. Faults in the runtime's own memory had been 4% at 3,125 sessions, and patching 1.3% |
| The turn keeps its core until it has to wait for it, where it was set free every 50 ms | Changes of affinity fell from 2.1% to 0.2% at the start of work, and interrupts to flush other cores' TLBs from 7.5% to under 1% |
| `SCHED_BATCH` | 137 against 139, with 1.1 time slices a request for 1.5. Kept only because the line above needs true waiting times |
| Lost: prefetch 417 lines of a process's page tables as it gets the turn (a9a167b) | 2 to 7 more |
| Lost: the runtime's code on huge pages of a memory file (4716e88) | No gain, for the second time |

I had guessed that cold page tables cost 20 to 30 µs, and that prefetching would overlap them.
