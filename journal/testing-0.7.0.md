# What did an independent model tester find in 0.7.0?

The tester wrote none of the code, and showed each find on the real programs, with a control that leaves out the trigger. All runs had four cores of a busy machine, so none says anything about the length of a pause.

## The cases of earlier releases

260 scripts show the bugs of 0.3.0 to 0.6.0. Nobody had run them all on 0.7.0. On 5e9ca037, 252 were right, and so were 256 of their controls. None needed `hold_clock`. The script for MongoDB, whose bug was open, was not run.

| Case | Result | Cause |
|---|---|---|
| A rebuild beside a backup whose disk is stuck | Failed twice. 0.6.0 passes | The product: see the first row of the finds |
| A pipelining client makes light ones wait | Failed | The product. The bug was known to be open |
| A dial that opens across a stall of 34 s | All 300 lines arrived, but after 5.0 to 7.2 s, where the script allows 5. Its control took 6 s | Not its bug, since the peer rejected nothing. The wait is [the script's own](checking-0.7.0.md#the-dial-that-seemed-late) |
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

The recipe now says to wait, and all the others were fixed. Each one's script was then run again and was right.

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

## The second tester

Another model tester worked beside the later changes to 0.7.0, again on four cores of a busy machine.

| Find | How it was found |
|---|---|
| [A restored copy took turns in another order](bugs/restored-copy-took-turns-in-another-order.md), and diverged | A random run showed it once. Power losses alone then showed it within 20 s, and 0.6.0 did not have it. The copies' traces of calls first differed in which client ran next |
| [A healthy group answered from wrong memory](no-fix-verdicts.md#the-second-review), after a long computation | By asking where the proof that no fix exists ends, and where the code goes on |
| After two saves that were cut off, a refused third left only the fragments of a large file | By reading which other rule could drop the version that was "always kept" |
| While a folder was closed for a move, Samba gave short or empty listings with success, and confirmed deletions that it had not made | By asking what Samba does with an error that Linux never gives there |
| A move that cut a save short deleted the file's old version with the source | By holding the move to the promise that is made for saves at a limit |
| Once the old Samba's last client had left after `restart --keep-sessions`, no client got notices of changes any more | By asking which of Samba's helpers exists only once |
| `namespace apply` needed `tdb-tools`, which the manual did not name | By running it on a plain Debian 13 |
| After an interrupted move, a plain `restart` never ended, since sessions that wait in the closed folder take no signal | By trying the fix for the listings |
| A restored copy had no bound on its buffers until its first entry's input, so that entry's controls could differ | By reading what else checkpoints leave out. It was not shown |
| Debian 13's keepalived disabled the example's `notify_` scripts, because `/bin` is a link. A last machine then lacked the address by which it refuses clients under `arp_ignore`, and the proxy entry for IPv6 | By reading keepalived's log after the tutorial had passed. With `/usr/bin/sh` the address appeared |

The fixes for the first six and for the `restart` were tried again with the scripts that had found them, and held.

The first was not in the changes under test. The tester first blamed the latest change to restores, since two runs before it had been clean, but the older commits failed just as soon once only power losses were drawn.
Most runs had missed it because it needs a checkpoint with no input between it and an outage. A mixed diet of faults is poor at such a pair, so it is worth running each kind alone too.

The finds in Samba share a cause: the change was tested by what our own calls return, and Samba hid or depended on something else.

| What held | Trial |
|---|---|
| Uploads under random faults | A forking or threaded server kept files and private, shared and mapped memory, and each reply was checked against a model. Some uploads ended with a reset once they were acknowledged. Disks lost unsynced writes or slowed down, cards were narrowed, and nodes came back with 0.5.0, 0.6.0 or the new code. At the end each replica had to serve every file from its own disk. No reply was wrong in about 300 faults |
| Cuts and restores | 240 restores just after a cut, an outage or a power loss, under checked load on diod, Redis, Ganesha and Samba 4.17 and 4.22. With the fix above, no copy diverged |
| Wrong memory | One machine's bytes were changed again and again, amid exports, rebuilds, crashes and switchovers. All 255 reads in a protected group were right |
| Moves of a folder | 46 moves among three groups, with killed and rival commands, crashes, wiped disks and restarts. All 7,545 confirmed appends were there once. Sessions that waited in a closed folder outlasted a rebuild and a power loss, and users of other folders noticed nothing |
| Cuts to a header | 14,400 random writes, stores, cuts and forks beside shared and private mappings gave Linux's answers, through snapshots and power losses |
| The tutorial on Debian 13 | Under its systemd and keepalived, a download through a power cut had the right sum, and the machine rejoined. The programs were Debian 12's build, in a package made of the project's own units and scripts |
| Cgroup v2 | On Debian's own kernel under emulation, with `memory.max` or `memory.high` at 900 MiB, a server of 310 MiB was never refused, and a leak got ENOMEM. With `pids.max` at 120, `fork` gave EAGAIN after 11 children. The kernel killed and refused nothing |

## Following the manual

Another model tester, who had written none of the product, pasted the manual's commands as a new user would. The package was built on Debian 13 from 3406970f, by `./dev package` in a new root.
Each machine was an overlay of a plain Debian 13, in namespaces of its own and under its own systemd, and a power cut killed all its processes. They shared one kernel and one disk, so nothing here says how long a pause is.

| Page | What was done | Result |
|---|---|---|
| README | `./dev package`, `./dev demo`, the lab with an open `MULTI`, and `check` | All worked. The build printed seven warnings, which are gone. `./dev test quick` was not run there |
| Tutorial | All five steps, with keepalived. The primary lost its power during a download of 100 MiB | The sum was right, and the machine rejoined by itself |
| Far copy | An export from an earlier round, two drills, the loss of the first site, a promotion, the way back, and the mirror's return | Files, a snapshot and a quota came through both promotions. Only the write after the last round was missing, and `export --state` had that. Each `--adopt` fetched 4 MiB of 100 |
| Fleet | The lab, and then six machines: `create`, `apply`, a lost machine and its late return, `move`, `retire`, `drain`, and a new address | All worked |
| Namespace | Samba 4.22 and Ganesha 6.5 side by side on that fleet, with `smbclient` and libnfs: three moves, a folder named in German, and a lost machine | All worked. No kernel client was tried |

| Find | Remedy |
|---|---|
| `doctor` skipped the kernel, io_uring and the disk on a fleet's machine until the fleet had a group, and the tutorial runs it before that | It checks every machine. `test_doctor_checks_a_machine_before_the_fleet_has_a_group` |
| `doctor` said "0 group(s)" of the machine's own file, while the applied one had a group | It names the applied file too |
| The namespace's recipe for users left its last folder to root when it was piped to `bash`, with no error. `exec` reads its input ahead, and so swallowed the next line. `dash` had hidden that, since it reads ahead itself | The recipes give `exec` `/dev/null`. Reading only on demand would cost a commit for each read, and was not tried |
| The way back could not make its key: the far machine still had the first mirror's under that name | The page says to use another name |
| The far site was to have "the same `server` setting", and there is none | The page names `command` |
| The way back said to keep the first site's gateways stopped, but their services start at a boot. It also left the old state on two far machines, where the next promotion needs empty folders | The page says both |
| In a script, `promote` refuses without `--accept-data-loss`, and the recipe's next line would still have moved the folder | The page names the option, and joins the lines with `&&` |
| `namespace move` was said to need only the key, but it needs the namespace's file too. No step routed the new groups' addresses | The page says both |
| `apply FILE` looks for the key beside that file, and elsewhere advises making a new key | The recipe changes to `/etc/understudy` first. The message is left |

The configuration, a fleet's file and a namespace's file were each saved again in 28 or 29 ways, such as with CRLF, a no-break space, or names in other scripts. None was misread, and each refusal named its line and its cause.
A fleet's file with a byte-order mark, CRLF and no final newline also went through `create` and `apply`.

Each command was right by itself, and most finds lay between commands: in what an earlier step had left behind, or in how a shell feeds a script. Tests that cut one block out of a page cannot see those.

## Tests that had been replaced

| Test | Verdict |
|---|---|
| `EmptyingTakesNobodyPastTheLimit` | It had stopped bounding files that stay open. That bound is back, and holds |
| `SnapshotsTakeNoWriterFarPastTheCeiling` | It had lost its writer in place. Such a writer now stops at the limit by design, and a test of its own says so |
| The other tests of saves, dates, covers and `trust` | By reading, each follows a change that the changelog names, and is as strict about the new behaviour |
| Wrong memory, clocks of old runtimes, and stale files | Still weaker, as [the leads](leads.md#checks-that-were-lost-with-their-mechanisms) say |

A second model tester checked the tests that were replaced later. Where a limit or a workload had changed, the tester put the first one back and ran it on 039f0699.

| Test | Verdict |
|---|---|
| `WindowTest.ASlowDiskStaysBusyWithAShortBacklog` | It is stricter than the test of the intake that it replaced, but was eased twice. Its first limit fails: a disk of 10 MB/s has 2.1 MB ahead of each small request, which is 209 ms, against 1 MiB. The bound in `test_window.py` was doubled for the same reason |
| `BulkInput.UploadersShareTheLogEqually…` | Weaker. At the ration's 2 MB/s and warm-up, the slowest of ten sends 327,000 bytes where 360,000 were required. In the first 100 ms after the limit ends it sends 483,000, where 800,000 were |
| `BulkInput.ANewLeaderReopensTheWindows` | It now empties the queue before the failover, since its clients never resend. That is fair, but no test then bounds the pause of a failover while bulk waits |
| `Chase.TheLagOfACutIsExcusedWhileItShrinks` | Weaker by one added look. Without it, a backup that is still 400 ms behind after 10 s is excused |
| `CopyWindow.TakesWhatTheLogLeaves…` | Eased twice. The log waits up to 266 ms behind a copy on a path of 30 MB/s that it nearly fills, against a first limit of 58 ms. At 125 MB/s it waits 64 ms, against 19 |
| `CopyWindow.FollowsAPathThatBecomesLonger` | It was given 5 s more. Without them the copy gets 64 MB/s, against 85 |
| `RejoinTest.OneThatGainsNothing…` | It now requires the opposite, since the first rule let a log grow without bound. The price is that a hopeless backup copies again every half minute |
| `LogBoundTest.DropsWhatBothPeersHold…`, `gathering_test`, the checkpointer's test of a doubt | Their mechanisms were replaced. Each keeps its bounds, or is as exact about the new rule |
| `WriteBack.EndsThough…`, the tests of seats, `test_check`'s spin, the timers of event loops, the rest of `overload_test` | As strict, or stricter. The old spinning server must now pass, in a test of its own |
| The rejoin's later changes | Both tests of `CopyWindow` have their first limits again, and pass. `BacklogCredit` has the bounds of `Pace`. No test now requires a backlog to yield to late commits, since that signal is gone, but one bounds its queue on a narrow path |
| The window's later changes | `ASlowDiskStaysBusy…` and `test_window.py` have their first limits again. The tests of `BulkInput` and `Chase` above are still the weaker ones |
| `LinkAllowances.FollowWhatTheLinkCarries` | As strict. It follows a cap that rose from 1 to 3 MiB, with exact values on both sides of it |
| The wait in `counting_test.cc`, and `Rescue.HasTheLastWholeVersionOnce` | As strict |

A third model tester, who had written none of them, then checked the rejoin's tests and mended what was weaker.

| Test | Verdict | Now |
|---|---|---|
| `BacklogCredit`, for `Pace` | As strict: the same entries, bursts and bounds | |
| `NodeCatchUp` | Nothing ran a catch-up beside a slow disk any more | That workload is back with its limit of 8 s. It also bounds the gaps between commits, which the yielding was for |
| `Rounds.OneCommitsWhole…` | As strict. A round has one step fewer, and each is still cut | |
| `RejoinTest.CopiesOnce…` | Its replay had been made a quarter quicker, to match the new estimate | A second test has the first speed. The estimate must be exact once the replay runs, and at least half of the truth before |
| `simulate secret` | Stricter, since it excuses fewer doubts | |
| `simulation_lasting_doubt` | It shows the same lack of an agreed checkpoint, but after wrong memory and not after a secret | Left. One seed in 200 shows the other, so any change of the code could lose it |
| `Chase.TheLagOfACut…` | The added look hid a flaw of the test. It let 10 s pass in 20 entries, and gains are now counted in entries | It has its first steps and verdicts, and the primary runs on during those seconds |
| `BulkInput.UploadersShare…` | The product misses the first limits. Counting acknowledged bytes in place of sent ones did not help: 327,000 to 458,000, against 360,000 to 440,000 | The first workload is back. Its two missed limits are expected failures, with today's values as floors |
| `ASlowDiskStaysBusy…` | Weaker again, since the window has its floor of 2 MiB back | Its first limit is an expected failure |
| `test_after_an_outage_output…` | Stricter: it also checks the date | |
| A failover while bulk waits | There was no test | `simulate flood` ends with one. In 24 seeds a small request waited up to 250 ms, and an upload stood still for up to 770 |

Meeting the limits of `BulkInput` would take shares that begin at once, which [cost the busiest clients most](one-window.md), or a queue that serves connections in turn, where gateways rely on the order of arrival.
