# Idle clients that had once uploaded slowed every later upload

Status: fixed in part

**Found by** a model tester. [The buffer budget](../buffer-budget.md) caused it, so no release has it.

**How it showed.** 3,000 clients each stored 300 kB in Redis, and fell idle. One more, 30 ms away, then took 12 s to store 2 MB on machines of 2 GiB. 0.5.0 takes 0.8 s.

**Cause.** The idle clients' empty windows used up the budget, which left the new one its floor of 8 KiB.

**Tried, and undone** (37651c7b). Windows of up to 128 KiB counted only as they were filled, which gave 1.0 s. When the room ran out, input was dropped, and one acknowledgment kept back to wake the client.
A model tester showed that Linux clients still hung for over a minute, and that some which had closed lost their uploads. The property test had been rewritten with a client that
resends everything once a segment is acknowledged, and so missed that.

**Fix.** Beyond the budget lies a reserve, a quarter as large, for windows of up to 128 KiB. A client reaches into it in proportion to its least round trip, and wholly from 32 ms.
So no nearer crowd can empty it. Every window is still counted and honoured. In that case the far upload takes 0.83 s, and 0.74 s on 0.5.0.

| Option that lost, on paper | Why |
|---|---|
| Floors twice as large | Only twice as quick |
| Lend the places of connections that have not opened | Idle clients would then shut new ones out |
| A reserve for uploads that have already sent much | They crawl until then, and a crowd of larger uploads empties it |

**Left.** A client that is no farther than the crowd still gets its floor. A near one took 0.46 s on busy cores, against 0.05 s on 0.5.0. By calculation, on machines of 2 GiB the reserve
has full windows for a hundred far clients that then fall idle.

**Why no rule cures that.** Nobody knows when an upload will end, and [a window cannot be taken back](shrinking-windows-hang-uploads.md). So if 3,000 like clients each get 128 KiB a round trip, they keep 375 MiB.
0.5.0 promised that to any number, and [could be killed for it](small-buffers-outgrow-a-small-machine.md).

**Tests.** `Budgeted.IdleClientsThatOnceUploadedSlowNoFartherOne` and `FarClientsTakeNoMoreThanTheReserve`. `IdleClientsThatOnceUploadedSlowNoUpload` is an expected failure.

**Cost.** Clients can make a group hold a 64th of its memory limit more, and at most 64 MiB.
