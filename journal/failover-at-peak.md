# A failover at peak load, on ordinary hardware

**Problem.** With the hot load on disks of 2.2 times the input and cards of 1.3 times the need, 2 ms apart, a crash paused clients for about 200 ms. The target is 150.
On separate machines the successor served only after 90 ms, and nobody knew why.

**The limit.** The disks drain a backlog faster than it grows, so the longest wait should be the first one: 18 ms of detection, two round trips for the election, one more and a write for the first commit,
one for the gateway, and a request of 10 ms. That is about 40 ms.

**Method.** A throwaway patch printed the new primary's place in each stage every 6 ms. This is one crash at full size, on 16 quiet Intel cores, before any change.

| From the last word, ms | What happens | What physics needs |
|---|---|---|
| 0 to 19 | Detection. It took 27 to 31 ms in three other crashes | By choice |
| 19 to 36 | The election. We infer that the second backup waited 12 ms for a first that was unfit | 5 ms |
| 36 to 53 | The first commit, and the control blocks | 6 |
| 53 to 72 | The gateway's link leaves slow start. No input is logged | 1 |
| 72 to 97 | The link to the backup does the same | 2 |
| 97 to 130 | The backup's disk takes the burst. Each digest queues behind the entries that came after its own | 20 |

## What was changed

| Change | Why | Gain by itself |
|---|---|---|
| Idle links get padding during an election on short paths too, a megabyte for each ms of round trip | Both slow starts then pass during the election. Keeping links warm all the time would send the load again, and Linux has no socket option to keep an idle window | Traced at a quarter of the size: the first input came within 10 ms of serving, against 13 at full size before. Not timed alone |
| The first probe leaves after four usual gaps between entries, within 5 and 12.5 ms | It was 5 ms for gaps under 1.25 ms, and else 12.5. At 2 ms apart the gaps are about that long | Up to 7 ms, by the code. Not timed alone |
| A backup that knows its rival to be less fit stands at once | The wait is only for a rival that might stand | 5 ms and two round trips, in the crashes that find the first backup cutting a checkpoint. A unit test shows it |
| A machine that has stalled gets twice that long, in place of the whole timeout | One late probe turned probes off for ten minutes | After stalls of 18 ms, a unit test finds the crash in under 55 ms, where the timeout is 60 |

**The 90 ms on separate machines** fit that last cause: 60 ms, the round trip and four times its deviation, and 15 for the rest. Those machines' own jitter was tens of milliseconds, so their probes would have been off.
This is an inference from the code. It was not traced there, and with stalls of over 35 ms the new rule gains nothing.

## Result

`bench/table --no-bare --warm-up 2 --crashes 1 --long-seconds 10 peak-ordinary`, three times in turns on 32 virtual AMD cores. The candidate also has [the changes for floods](floods.md).
Its processors waited longer for their host: 12 to 30 s a run, against 3, 5 and 100.

| Worst pause, ms | d7c6f37a | 0b5522f6 |
|---|---|---|
| At the crash | 208, 192, 190 | 169, 176, 126 |
| In the rejoin | 935, 267, 413 | 309, 197, 217 |
| With no fault | 87, 55, 135 | 90, 73, 46 |

**The target is still missed,** in two crashes of three and in every rejoin. With no distance, one crash on those disks took 83 ms at 039f0699, and with hardware to spare two took 34 and 29.

## What stands in the way

- **A digest waits behind the burst.** In the trace above, output was released 12 to 25 ms after its entry had committed. The log's records are written in order, so the note with an entry's digest follows whatever arrived while that entry ran.
  Letting notes overtake entries would cure it. It was not built: a note drops claims because of entries that would then be behind it, and the models assume the order.
- **The burst itself** is 10 MB after 60 ms, which takes such a disk 30 ms even alone. Every ms that is saved before it shortens it too.
- **The machine.** The same row, with its crash outside any checkpoint, took 131 and 139 ms on Intel cores under Linux 7.3, before these changes. The difference was not traced.

## A request with no fault

The log's write had taken 11 ms on these disks. With [right of way](one-rejoin.md#right-of-way) it takes 3.4, and the median request 8.5 ms, or 10.4 at 2 ms apart, where the limit is 5.2. While a checkpoint is written it is 16.
These are single runs on the Intel cores.

**A wrong guess** was that the volume's steps of 1 MiB were the rest, since a growing log goes to the disk three times for each write. With steps of 128 KiB the median over 8 s was 12.7 ms against 13.4, and 16 in a checkpoint as before. It was not kept.

**Not tried.** Linux writes all of a file's dirty pages once it has been dirty for 30 s. Under the hot load about 350 MB stay dirty, which is a second of such a disk. No call resets that age, so the cure would be a cache of our own.
