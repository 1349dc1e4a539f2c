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
| 813001e, a86e37f | A primary that hands over before it cuts, in place of borrowing an image |
| f972b24, 48322d0 | [A sealing thread, again](sealed-sectors.md) |
| 3229d68 | A first design of [fair rounds](fair-rounds.md) |
| 92cd2c6 | Longer entries while processors are short. Gathering by an entry's trip [took its place](entry-pacing.md) |
| e2a0333 | Three seconds of patience with a gateway that the backups keep losing too. It [missed promise 4](bugs/sick-gateway-keeps-primaries-moving.md) |
| be50fed, 9c639c1, 18592db | Switches for [gathering](entry-pacing.md), [the server's thread](thin-server-thread.md) and [visits](fair-rounds.md) |
| 7f330342 | Switches for [the sizes of entries, batches and frames](sealed-sectors.md#smaller-entries) |
| c743575 | `SCHED_BATCH`, code on huge pages, and mapped pages kept open, for cheaper switches |
