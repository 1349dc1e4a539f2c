# Work that is in the history but not in the tree

Each range was merged with `git merge -s ours`, so a later merge brings nothing. Cherry-pick it. The body of the last commit says what remains.

## Lost

| Commits | What |
|---|---|
| 9e1f9b4, 310e544, bb0ab6a, d28693e, 9885eb5 | [Ways to win back the cost of sealed sectors](sealed-sectors.md#trying-to-win-it-back) |
| bb4460e | [A flag for a primary that is deposed in a standstill](bugs/protected-after-a-stalled-primary-was-deposed.md) |
| c2fd4f1 | [Suspicion that follows the leader's jitter](failure-detector.md#following-the-leaders-jitter) |
| dd831b14, c32b58a3 | [Probes that trust a path too soon](failure-detector.md#asking-the-kernel) |
| b4815e29 | [A leader that times its followers' disks](bugs/crash-beside-a-laggard-misses-the-bound.md) |
| 813001e, a86e37f | A primary that hands over before it cuts, in place of [borrowing an image](borrowed-images.md) |
| f972b24, 48322d0 | [A sealing thread, again](sealed-sectors.md) |
| 3229d68 | A first design of [fair rounds](fair-rounds.md). No figures are recorded for it |
| 92cd2c6 | Longer entries while processors are short. Gathering by an entry's trip [took its place](entry-pacing.md) |
| e2a0333 | Three seconds of patience with a gateway that the backups keep losing too. It [missed promise 4](bugs/sick-gateway-keeps-primaries-moving.md) |
| be50fed, 9c639c1, 18592db | Switches for [gathering](entry-pacing.md), [the server's thread](thin-server-thread.md) and [visits](fair-rounds.md) |
| 011fa8b9 | [A thread that seals and writes large frames](sealed-sectors.md#against-030-in-a-burst-and-for-longer), with more switches |
| 7f330342 | Switches for [the sizes of entries, batches and frames](sealed-sectors.md#smaller-entries) |
| c743575 | `SCHED_BATCH`, code on huge pages, and mapped pages kept open, for [cheaper switches](many-processes.md) |
| a9a167b, 4716e88 | [Prefetched page tables, and the runtime's code on huge pages](crowds.md) |
| 4e7fbac, cde0243 | [Switches and timings for parked reads](foreseen-reads.md) |
| 3162941a, bc55255b | [Other depths for the sweep, and less reading ahead](foreseen-reads.md#profiles-of-the-two-misses) |
| 701e578 | [Three lost probes end a leader](lossy-paths.md) |
| f67842ed | [Switches for how long a crowded machine gathers](entry-pacing.md) |
| e4a0aaac | [Longer shares for a crowd's requests](crowds.md) |
| e73f1d5 | [No charge after a single empty read](bugs/polling-reader-slowed-its-uploads.md) |
| dbc918e1 | [Hardware breakpoints for an `rdrand` that is an operand too](bugs/rdrand-in-generated-code.md). They hold for two places, and fail for three |

## Unfinished

| Commit | What |
|---|---|
| 66e1be31 | Each errand of a [sweep](sweeps.md) starts at once. With 1,200 processes it cut the time on the server's core from 960 to 143 ms, but it has not run at the present pace |
| b521f222 | A cluster test of [input beside a lagging backup](bugs/rest-for-a-backup-starved-input.md), which also passes without its fix |
| fc8d11af, 1b2801f9, a7f7953c, f5ff6eae | Traces of [the hot load's rejoins](hot-rejoins.md) |
