# What did an independent model tester find in 0.7.0?

The tester wrote none of the code, and showed each find on the real programs, with a control that leaves out the trigger. All runs had four cores of a busy machine, so none says anything about the length of a pause.

## The cases of earlier releases

260 scripts show the bugs of 0.3.0 to 0.6.0. Nobody had run them all on 0.7.0. On 5e9ca037, 252 were right, and so were 256 of their controls. None needed `hold_clock`. The script for MongoDB, whose bug was open, was not run.

| Case | Result | Cause |
|---|---|---|
| A rebuild beside a backup whose disk is stuck | Failed twice. 0.6.0 passes | The product: see the first row of the finds |
| A pipelining client makes light ones wait | Failed | The product. The bug was known to be open |
| A dial that opens across a stall of 34 s | All 300 lines arrived, but after 5.0 to 7.2 s, where the script allows 5. Its control took 6 s | Not its bug, since the peer rejected nothing. The wait was not traced |
| An old connection's bytes reach a new one | It could not set up, on 0.6.0 either | The script. The client's kernel began the new connection above the old one's sequence numbers |
| Samba's lists that go by inode number | It could not set up | The script. `init` refuses, which is the fix |
| Three that repeat a race | They were stopped after 165 s, and had been right in every try | The limit on these runs. One was then right in all of ten tries |
| The control of a gateway with a replica's name | Failed | The script. It takes `doctor`'s exit for a stopped gateway as a refusal of the file |

After the changes to the rejoin and the window, 126 of the cases ran again. One found the last bug below. Another could not set up in one run of three: the primary stayed on the active gateway's machine for a minute, which was not traced.

## Finds

| Find | How it was found |
|---|---|
| With one backup's disk stuck, a replica that returned empty never counted, and nobody was served. The stuck one could not store the new holder, and the primary refused a new era | An old case |
| A stream that was refused made a whole save pass for a fragment, so the next refused save lost it | By asking which refusals set the mark of a fragment |
| A file that had only been given its length counted as saved, so a neighbour's save pushed its old version out | By reading the latest fix to old versions |
| One edit of two entries began both moves in one turn, and the group stopped | By comparing the checks of `move` with those of an edit |
| One backup started with a reordered file, and the primary gave another's seat to its own address | The same |
| A far copy whose disk had filled could not be promoted. On tmpfs, a shorter `--keep` did not free the disk either | By trying the manual's sentence on full disks |
| `mirror --adopt` deleted a replica's log, and thinned the rounds, before any replica had answered | By reading the order of its steps |
| A placed group was restored while its machines seemed dead. They returned, and the old group served its old files, while `status` said "protected" | By asking what tells two groups of one name apart |
| `apply` took a new virtual address, or a new name for the only gateway, and nobody was served | By trying ten likely edits |
| A drained machine was replaced once both other replicas had restarted | By reading |
| Under systemd, a machine that got a second replica of one group never showed its files. One whose replica had left showed an empty folder after a boot, which a backup job would save | By following the fleet's tutorial with the package |
| The first fix for the restored group gave the old one up before the import. So a restore that failed stopped the only copies, and `status` advised deleting them | By asking what the fix does if its next step fails |
| The recipe for a new address failed if its second step followed within a second | By running it as a script would |
| After the new rejoin, a slow backup skipped ahead only once, and its log grew without bound | An old case, on the new code |

The recipe now says to wait, and all the others were fixed. Each one's script was then run again and was right, except for two that were not run again: the new name for the only gateway, and the restore that fails.

Most of these came from reading for a check that one path has and its twin lacks. Two came from old cases, which the gate does not run. The random runs below found nothing.

## What held

| Part | Trial |
|---|---|
| Rolls from 0.6.0, and once from 0.5.0 | 332 random faults, after each of which a node came back with either release: crashes, power losses, wiped disks, cuts, freezes and replaced machines. All 81,000 answered appends were there once, on connections that never ended |
| The cap on the server's memory | In real cgroups of 900 MiB (version 1), a server of 320 MiB wrote files, forked, dirtied its heap and lost its primary, and was never refused. A leak then got ENOMEM at the limit, and the kernel killed nothing |
| `init` | The replica was killed while the manifest of 60,000 files was still unchecked. The group stayed unformed, and the next `init` had the file that had changed since |
| The far copy | The mirror was killed again and again, amid crashes and wiped disks. Each of the 13 rounds that it kept was one moment, and no older than it said. A promoted copy had the stores of a mapping, also from the runtime of 0.6.0, and kept no room for files that had been emptied or deleted |
| Healing | 46 random pairs of faults with `replace_after = "2s"`, such as a crash of the newcomer or a power loss amid the repair. All 19,000 answered appends were there once. A further run stopped when a lost disk was followed by a power loss before the repair. That needs `trust`, by the restart rule. In a trial of its own, `trust` brought such a group back, and it then healed |
| Counting points | Go, Java, Node, Python's threads, and forked Python under a timer of 3 ms computed through a checkpoint, a crash and a power loss. All 89 answers were those of Linux. But Go gave 16 answers in the time in which it gave 31 without points, in one run of each |
| The packaged units | On four machines under their own systemd: `create`, healing, a late return, `roll`, a reload, `retire` and the mirror's service |

Pools of 400 that reconnected beside another server's newcomers were never refused. But 0.6.0 passed that trial too, so it shows nothing.
Probation and the last changes to `upgrade` were only read, and met the old cases.

## Tests that had been replaced

| Test | Verdict |
|---|---|
| `EmptyingTakesNobodyPastTheLimit` | It had stopped bounding files that stay open. That bound is back, and holds |
| `SnapshotsTakeNoWriterFarPastTheCeiling` | It had lost its writer in place. Such a writer now stops at the limit by design, and a test of its own says so |
| The other tests of saves, dates, covers and `trust` | By reading, each follows a change that the changelog names, and is as strict about the new behaviour |
| Wrong memory, clocks of old runtimes, and stale files | Still weaker, as [the leads](leads.md#checks-that-were-lost-with-their-mechanisms) say |
