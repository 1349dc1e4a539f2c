# What did a tester find in 0.5.0's new mechanisms?

An independent model tester had 20 minutes at 6b0fce1. It looked for lost data and wrong answers, mostly by reading, and ran two trials. Lines are those of that commit.
Both faults lay between two parts that had each been tested alone.

## A borrower freed its committed memory image

`take_attachments` (`src/volume/volume.cc:84`) loads a `Space` that takes the new image for the committed one. Line 112 then ends the loan, before the syncs and the manifest's rename.
The reclaimer ticks up to ten times a second, and may then punch holes in the old image. That takes only 16 MiB of changed memory: its headroom follows the runtime's own writes, and another process wrote this image.
A crash before the rename leaves the primary with a damaged checkpoint.

1. Commit a different attachment of 24 MiB on each of two volumes. Call the borrower's `write_back` 120 times.
2. Cut, lend, transfer, and call `take_attachments`. A copy of the disk passes `verify`.
3. Call `write_back` once. Now `verify` says that block 6175 fails its checksum.

With the loan ended after the commit, that trial passed, and so did the 11 tests of borrowed images and the reclaimer. One test had cut the power at every step, and another had ticked during the fetch. Neither ticked here.

## A slow backup never got past a `Switch`

`hand_over` waits for its cut and drops every other command (`src/runtime/checkpoint/switch.cc:18` and `:50`). The primary logs the `Switch` once one backup has its checkpoint of the `Retire`.
The other may still be writing its own. Its commit is then dropped, and its `Checkpointer` waits for the answer. The simulator's model runtime answers that commit, so no seed could show it.

1. Install another build on all three replicas.
2. Send SIGSTOP to one backup's runtime, run `understudy restart`, and send SIGCONT.

In one run, that backup was still "cutting or writing a checkpoint" after 26 s, and the group was degraded. Without step 1 the whole trial passed in 3 s.
`status` also said that the runtime which the group already ran "waits for the next `understudy restart`".
`test_an_export_replays_across_the_move` stops a runtime in the same way, but never resumes it.

## What was read

"Nothing found" means only that a reading found nothing.

| Mechanism | Questions | Outcome |
|---|---|---|
| Borrowed images | A late image for a new loan; a runtime that restarts during a fetch; other files at the same entry; who owns free space | The first fault |
| The pool of pages, parallel encoding, moulds | A process that runs before its capture; zero pages over a file; slots left from the last checkpoint; pages inherited from a mould | Nothing found. The objects' `save` functions, which now run side by side, were not read |
| A lease that follows traffic | A grant with no term; a short term after a long one; waiting or lapsed output across epochs; a restarted voter | Nothing found |
| Pools | A removed gateway's lease; whom `trust` tells | Nothing found. Admission was not read |
| Deferred freeing, the bitmap | Holds after a restore or a `Switch`; handles to a file that is being freed; sparse files; shared chunks | Nothing found |
| `prefill` | A checkpoint without a log; another group's folder; a running replica's | Nothing found |
| `Switch` | Checkpoints in flight; a missing or damaged program | The second fault |

## Suspicions, none of them tried

| Where | What | Try |
|---|---|---|
| `src/runtime/checkpoint/switch.cc:50` | The same hang on two replicas would stop the group. A peer's wish or a scrub can start another cut after the first | Run `export` in a loop from each replica during a move |
| `src/volume/reclaimer.cc:47` | A borrower keeps no headroom for images. So it gives back each old one, and takes the space again for the next. That may cost latency, or a loan on a nearly full disk | Rewrite 1 GB of Redis under load, and count the primary's hole punches |
| `src/replica/server/checkpointer.cc:74` | A fetch may overwrite a kept checkpoint once nobody is copying it. A copier that comes back may then meet bad blocks on a sound disk | Cut a `prefill`'s link just after the primary commits, and heal it during the next loan |
| `src/runtime/fs/fs.cc:80` | A cut writes mapped files back, and the primary cuts twice as often as each backup. If that leaves other blocks, every loan is refused, and the primary cuts its own memory again | Store to a hole in a shared mapping, wait for one checkpoint, store zeros there, and watch `borrowed` |
| Borrowed images, by design | Memory that has gone wrong on a backup, and has not yet shown in a digest, now reaches two checkpoints of three | Change an unread value in the maker's memory, wait for a loan, cut all power, and read it |
