# Giving memory back after a burst

**Problem.** In the soak, one stall of 5 s left each replica 60 to 120 MB larger for good. Pausing all
three replicas for 5 s under the mean load reproduces it. `/proc/PID/smaps` put most of it in the
runtime's heap, which reused a freed block only at its own size and never returned one under 16 KiB.
Connections buffer their bytes in pages of 14 KiB.

**Options.** Returning each idle block's whole pages would free about two thirds of such a block, and
split every huge page that it touched. Counting the live blocks of each span would add a write to every
`malloc` and `free` on the server's thread. Neither was built. Instead a background thread swaps the free
lists every 15 s. What is still on the old lists at the next swap is sorted, merged and given back, and
later serves blocks of any size (1909808). The server's thread does what it did before.

| MB, before the stall and 48 s after | Old | New |
|---|---|---|
| A backup's runtime heap | 63 → 119, 68 → 121 | 70 → 65, 70 → 65 |
| The primary's, before its first checkpoint (36 s after) | 26 → 81 | 26 → 31 |
| The primary's replica process | 28 → 41 | 26 → 35 |
| The gateway | 5 → 23 | 6 → 7 |

Each is one run with diod. Replicas and gateways use the C library's allocator, and call `malloc_trim`
every 30 s. The gateway's figure proves little: it did not grow in the new run's stall either.

**What is left.** diod's own memory rose by 20 to 80 MB in both runs, and by different amounts on
replicas that run the same code. Huge pages are the likely cause of the difference; that was not checked.

## The default limit

This and the next section describe 0.2.0. [host-limits.md](host-limits.md) has what replaced it.

`memory_limit` was a fixed 4 GiB, so that ENOMEM would be the same everywhere. An audit crashed all
three replicas under the hot load, on a machine short of CPU. The backlog of 14 s took diod to that
limit on all three, and it closed 810 of its 9,400 connections. Every replica agreed, so nothing of
ours noticed, but bare diod would have had the memory. The default now follows the smallest machine,
and is logged with the server's start as before. No limit at all was the other choice; the kernel
would then kill one copy at a time, and each would be rebuilt only to be killed again.

The limit counts address space, because what a server has touched differs between replicas. Linux
by default counts neither. To see how far apart the two are, we paused the server's machines for 14 s
under the mean load, and sampled `/proc/PID/status` afterwards. Three runs each, on a busy machine:

| diod's rise, in MiB | Writable mappings (`VmData`) | Touched (`RssAnon`) |
|---|---|---|
| Bare | 1,856, 1,836, 1,819 | 166, 162, 162 |
| Replicated, one replica | 379, 622, 743 | 91, 149, 122 |

So we do not hand diod a backlog faster than Linux does, and thread stacks, which are not charged, are
not the cause. It reserves far more for queued requests than it touches. On a machine of 8 GiB or less
the default is still 4 GiB, and the hot load's backlog can reach that with memory to spare.

## Leaving out what is untouched

| Option | Why not |
|---|---|
| A higher default | A server that does touch its memory would be killed on all three |
| Not charging `MAP_NORESERVE`, as Linux does not | Every thread's `malloc` uses it, so a leak would never be refused |
| Handing the server less of a backlog | diod reads requests faster than it answers them, whatever the pace of the log |

Instead the primary logs how much its server has mapped and not touched, as it logs the room on the
disks, and the default limit rises by that. A limit that was set stays strict, for whoever needs a
bound that no server can get around. The price is that a server which maps much, and touches it all
later, can now exhaust the machines.

Restoring such a server would have filled a huge page around each touched one, and so could have needed
all that was mapped. A process beyond the limit is therefore restored with small pages, and
[one that is merely sparse](#a-slow-restore) too.

To test it, a build took the machines to have 8 GiB. All three replicas were paused under the hot load,
with the whole lab on four CPUs. Each row is one run:

| Pause | Limit | Highest rise in `VmData` seen | Result |
|---|---|---|---|
| 14 s | Strict, 4 GiB | 2,989 MiB | All 9,400 connections verified |
| 14 s | Default | 2,387 MiB | The same |
| 28 s | Strict, 4 GiB | Reached the limit | diod closed 1,467 connections, and one more got a wrong reply |
| 28 s | Strict, 4 GiB | 2,970 MiB | All verified |
| 28 s | Default | 4,960 MiB, with 1,168 touched in all | All verified |
| 45 s | Strict, 4 GiB | Reached the limit | diod closed 843 connections |
| 45 s | Default | 8,164 MiB, with 1,499 touched in all | All verified |

The wrong reply was not kept. [Both kinds that later runs found](bugs/wrong-reply-at-the-memory-limit.md) occur on plain Linux too.
A server that touched all that it took, with the same build, was refused at 4,080 MiB.

## A slow restore

After a 19 s outage under the hot load, the audit (seed 729) found the third replica still not ready after
60 s. It failed so in three runs of three. We guessed that its server could not gain on a primary that was
nearly saturated, then that the pace of its log held it back, and then that it read scattered blocks one at
a time. Polling `status` showed that it gained 0.45 s a second once it ran, but sat for 8 to 14 s in each
restore. By then it was far enough behind to copy another checkpoint, and restore again.

Samples found it on the processor, not the disk, and the top of the profile was the kernel clearing pages.
diod had mapped far more than it touched during the backlog, and the restore gave each touched page a huge
one. A server that touches 32 MiB of 2 GiB was restored to a resident size of 2.0 GiB. With small pages for
such a process, diod's restore took about 2 s and the replica was ready in 26 s. A dense heap keeps its huge
pages, and its quick checkpoints.
