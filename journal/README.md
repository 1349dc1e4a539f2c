# Journal

One file for each decision: the problem, the options with their numbers, the choice, and what went
wrong on the way. Figures and paths are those of their day; [the manual](../README.md#manual) has today's.

## Where to begin

Read [the design](../docs/design.md) first, and keep [the glossary](../docs/glossary.md) at hand. Then follow one of these paths, in order.

| To learn | Read |
|---|---|
| Why it is built this way | [replication-scheme](replication-scheme.md), [output-commit](output-commit.md), [own-tcp-stack](own-tcp-stack.md), [interception](interception.md), [restart-rule](restart-rule.md) |
| How it became fast | [baseline](baseline.md), [bottlenecks](bottlenecks.md), [data-path-steps](data-path-steps.md), [one-wait](one-wait.md), [where-the-time-goes](where-the-time-goes.md) |
| Why peak load is the hard case | [overload](overload.md), [hot-rejoins](hot-rejoins.md), [one-window](one-window.md), [one-rejoin](one-rejoin.md), [what-commits-leave](what-commits-leave.md) |
| How one group became a fleet | [whole-fleet](whole-fleet.md), [seats](seats.md), [healing](healing.md), [namespace](namespace.md), [far-copy](far-copy.md) |
| What was tried, and lost | [several-cores](several-cores.md), [bulk-designs](bulk-designs.md), [no-fix-verdicts](no-fix-verdicts.md), [unmerged](unmerged.md) |
| How bugs were found | [simulator](simulator.md), [audits](audits.md), [testing-0.7.0](testing-0.7.0.md), [eased-tests](eased-tests.md), [the bugs](bugs/README.md) |

## Every file

| File | Question |
|---|---|
| **Replication** | |
| [replication-scheme](replication-scheme.md) | What is copied to the backups, and when may the server run? |
| [own-log](own-log.md) | Why not a Raft library? |
| [log-on-disk](log-on-disk.md) | How is a commit written? |
| [sealed-sectors](sealed-sectors.md) | How is a torn write told from a damaged one? |
| [async-writes](async-writes.md) | Who submits the log's writes, how many at once, and how often? |
| [restart-rule](restart-rule.md) | When may a replica whose disk may be old vote again? |
| [failure-detector](failure-detector.md) | How soon is the primary suspected? |
| [fence](fence.md) | How is an old primary silenced? |
| [hand-over](hand-over.md) | When does a living primary give way? |
| [one-verdict](one-verdict.md) | How did seventeen rules for that become one? |
| [protected](protected.md) | When may `status` say that a group would survive a crash? |
| [slow-machines](slow-machines.md) | How does a primary know that its machine is the slow one? |
| [output-commit](output-commit.md) | When may output leave? |
| [link-security](link-security.md) | Who may talk to a node? |
| **Latency, overload and bulk** | |
| [one-wait](one-wait.md) | How does a request wait for only one write, and where does the rest of its time go? |
| [one-wait-model](one-wait-model.md) | Is it safe to run an entry before it commits? |
| [entry-pacing](entry-pacing.md) | How often is an entry logged, and does anything spin? |
| [polling](polling.md) | What is left of a request's time, and what does `poll` buy? |
| [short-turns](short-turns.md) | What does a wake-up really cost, and how little may a replica do in one? |
| [overload](overload.md) | Where do requests wait when the server cannot keep up? |
| [fair-rounds](fair-rounds.md) | How do light clients keep their latency beside costly ones? |
| [input-ration](input-ration.md) | Where should input queue when the disks fall behind? |
| [one-window](one-window.md) | How does the primary bound all its backlogs, and keep small requests ahead of bulk? |
| [floods](floods.md) | Why did small requests wait for seconds when the primary's card was full? |
| [failover-at-peak](failover-at-peak.md) | Where does a failover's time go at peak load on ordinary hardware? |
| [untouched-memory](untouched-memory.md) | Why does the hot audit fail on a new machine? |
| [throttled-disks](throttled-disks.md) | How does the log keep its share of a disk that has a budget? |
| [slow-commits](slow-commits.md) | How much of a pause beside slow disks or distant nodes does safety impose? |
| [lanes](lanes.md) | Which thread carries a link's bytes? |
| [cipher](cipher.md) | Whose AES-GCM runs under TLS? |
| [bulk-limits](bulk-limits.md) | What holds uploads and downloads back? |
| [disk-turns](disk-turns.md) | How do checkpoints, copies and the scrub share a disk with the log? |
| [links-on-narrow-paths](links-on-narrow-paths.md) | Why does a link open more connections when it waits for its path? |
| [link-congestion](link-congestion.md) | How does a link fill a long, idle path after a crash? |
| [buffer-budget](buffer-budget.md) | How is all that clients can make a group hold kept within its memory? |
| [the-logs-limit](the-logs-limit.md) | What keeps a log from filling its device? |
| **Checkpoints, rejoins and repairs** | |
| [memory-checkpoints](memory-checkpoints.md) | How is memory saved without pausing clients? |
| [borrowed-images](borrowed-images.md) | How does the primary get a checkpoint without stopping its server? |
| [checkpoint-timing](checkpoint-timing.md) | Who cuts a checkpoint when, so that clients do not notice? |
| [sweeps](sweeps.md) | How does it know that the backup's memory is right? |
| [doubts](doubts.md) | What happens when two replicas' memory differs? |
| [keeping](keeping.md) | Which checkpoint stays while the log is full? |
| [transfer](transfer.md) | How does a copy finish while the source keeps writing? |
| [fallback](fallback.md) | What does a disk keep while its replica is rebuilt? |
| [catch-up-pace](catch-up-pace.md) | How fast may a returning backup catch up? |
| [head-start](head-start.md) | Must a joiner wait for the disks? |
| [power-loss](power-loss.md) | How soon can a group serve again after a power loss? |
| [rejoining-a-crowd](rejoining-a-crowd.md) | Where does a Samba replica's rejoin go, and why is a replay no cheaper than a run? |
| [hot-rejoins](hot-rejoins.md) | Why did the audit fail at the hot load? |
| [peak-rejoins](peak-rejoins.md) | What paused clients in crashes and rejoins at peak load? |
| [one-rejoin](one-rejoin.md) | How does a replica return with one copy, and without holding up commits? |
| [what-commits-leave](what-commits-leave.md) | How much of a disk or a link may a repair take? |
| [scrub](scrub.md) | How is rot found and mended? |
| [last-copies](last-copies.md) | When may a repair delete something? |
| [lost-blocks](lost-blocks.md) | What does the server get for a block that no replica has? |
| [unreadable-sectors](unreadable-sectors.md) | What does a lost sector cost? |
| [disks-that-go-back](disks-that-go-back.md) | Can a write that two disks have silently lost be noticed? |
| [histories](histories.md) | What happens when two uses of `trust` meet? |
| **Members, fleets and sites** | |
| [seats](seats.md) | How does a group know its own members? |
| [checking-seats](checking-seats.md) | What do the model and the simulator show about moves? |
| [moving-a-replica](moving-a-replica.md) | Who copies the files before a seat moves, and how do commands find a replica that has moved? |
| [healing](healing.md) | Who replaces a dead machine, and how does anyone find a group that has moved? |
| [healing-on-separate-machines](healing-on-separate-machines.md) | Does a fleet heal on separate machines, and at the sizes that it is meant for? |
| [pools](pools.md) | How does one file hold the whole fleet? |
| [namespace](namespace.md) | How does one share span many groups, and a folder move between them while in use? |
| [far-copy](far-copy.md) | How does a group outlive the loss of its site? |
| [withdrawing-a-move](withdrawing-a-move.md) | How does a move end when its primary is gone? |
| [fleet-identity](fleet-identity.md) | Which fleet, and which group, has a name? |
| [far-copy-damage](far-copy-damage.md) | What may a far copy believe about its own disk? |
| [a-move-is-a-disconnection](a-move-is-a-disconnection.md) | In what order does a folder's move end its sessions? |
| **TCP and the gateway** | |
| [own-tcp-stack](own-tcp-stack.md) | Why not the kernel's TCP, or lwIP? |
| [ipv6](ipv6.md) | How do two families share one stack? |
| [outbound](outbound.md) | How does the server reach other machines, through a failover? |
| [tcp-takeover](tcp-takeover.md) | What is logged, so that a takeover waits for no timer? |
| [client-timers](client-timers.md) | How is a stall kept out of clients' timers and windows? |
| [tcp-cost-per-request](tcp-cost-per-request.md) | How does TCP's cost stay flat as connections grow? |
| [one-buffer](one-buffer.md) | How do bytes reach the server, and leave it, without being copied? |
| [syn-floods](syn-floods.md) | How is a flood survived without cookies? |
| [re-delivery](re-delivery.md) | Who resends what a dead primary took, and when are clients refused? |
| [ports-and-fragments](ports-and-fragments.md) | What does a gateway let in? |
| [gateway-transport](gateway-transport.md) | TCP or UDP between gateway and primary? |
| [bulk-designs](bulk-designs.md) | Should gateways send large payloads to all three replicas? |
| [gateway-threads](gateway-threads.md) | Which thread reads and writes a group's packets? |
| **The runtime** | |
| [interception](interception.md) | How are the server's system calls caught? |
| [processor](processor.md) | What processor does the server see? |
| [clock](clock.md) | How does a clock that follows the log satisfy programs that time themselves? |
| [wall-clock](wall-clock.md) | Whose time of day does the server see? |
| [outages-and-the-clocks](outages-and-the-clocks.md) | How do leases outlast an outage, and what does that cost? |
| [true-dates](true-dates.md) | Which servers get a true date after an outage, and how do the others' locks last? |
| [process-model](process-model.md) | How do threads and processes run in one order everywhere? |
| [logged-deaths](logged-deaths.md) | How does the group get past an entry that kills every runtime? |
| [endless-calls](endless-calls.md) | How does the group get past a call that never returns, or a deadly destructor? |
| [asides](asides.md) | How do we know that one replica's own work leaves no trace? |
| [counting-points](counting-points.md) | How does a loop without calls take turns, when no timer may interrupt it? |
| [sockets](sockets.md) | Why are sockets, pipes and epoll served inside? |
| [watches-and-locks](watches-and-locks.md) | How are inotify and priority-inheriting futexes served? |
| [channel](channel.md) | Should the runtime spin or sleep between entries? |
| [many-processes](many-processes.md) | How does a server with thousands of processes fit, and why on one core? |
| [crowds](crowds.md) | Where did a request's time go among 3,125 processes, and what is left? |
| [several-cores](several-cores.md) | What did running a server on four cores gain, and why did it lose? |
| [turn-on-a-busy-core](turn-on-a-busy-core.md) | Why did a crash pause a crowd for seconds, with most cores idle? |
| [start-of-work](start-of-work.md) | What multiplies the work when thousands begin at once, and which cures worked? |
| [resting-beside-a-crowd](resting-beside-a-crowd.md) | Why did a returning replica pause a busy Samba for seconds? |
| [one-core](one-core.md) | What could be taken off the server's core, and who goes first in a crowd? |
| [smb-conformance](smb-conformance.md) | Does Samba answer smbtorture as it does bare? |
| [memory-after-bursts](memory-after-bursts.md) | How does memory come back after a stall, and what does its limit count? |
| [seccomp](seccomp.md) | Who runs the server's filters on its system calls? |
| [weighing](weighing.md) | How is the server's memory measured before a limit falls? |
| [host-limits](host-limits.md) | How does a host's limit become an error for the server, and not the death of three replicas? |
| [one-order-of-memory-limits](one-order-of-memory-limits.md) | In what order do the limits on memory strike? |
| **Files** | |
| [volume](volume.md) | How are the server's files stored? |
| [thin-server-thread](thin-server-thread.md) | What can leave the server's thread, and when do files reach the disk? |
| [disk-space](disk-space.md) | How is a disk shared, and space given back? |
| [log-device](log-device.md) | How does a state folder find a log on another device, and refuse the wrong one? |
| [host-files](host-files.md) | How do replicas on different hosts read the same programs? |
| [shared-file-mappings](shared-file-mappings.md) | How was a file first mapped, when no host file holds it? |
| [paged-mappings](paged-mappings.md) | How are mapped files paged without it showing? |
| [parked-reads](parked-reads.md) | How does a read wait for the disk without stopping the server? |
| [foreseen-reads](foreseen-reads.md) | How can cold reads keep up with a bare server's? |
| [large-shares](large-shares.md) | What grew with the size of a share? |
| [bulk-copies](bulk-copies.md) | How do `init`, `export` and a rebuild come near the disk's rate? |
| [saving-over](saving-over.md) | How did 0.6.0 keep room for a save? |
| [old-versions](old-versions.md) | How does a refused save leave a whole version? |
| [full-volume](full-volume.md) | How do users still log in when the share is full, and how does it grow? |
| [quotas](quotas.md) | How is a folder of millions of files limited without a pause? |
| [scratch-is-not-cleaned](scratch-is-not-cleaned.md) | Should anything clean the scratch folders? |
| [previous-versions](previous-versions.md) | How do snapshots and clones share blocks when addresses differ between replicas? |
| [file-times](file-times.md) | How do times pass 2262 with no rewrite? |
| [file-handles](file-handles.md) | What names a file for an NFS server, through renames and restores? |
| [evicting-old-versions](evicting-old-versions.md) | Which old version goes when something must? |
| [saves-in-place](saves-in-place.md) | Can a save in place have an old version? |
| [new-data-folders](new-data-folders.md) | Who admits a new data folder? |
| **Operating** | |
| [stopping](stopping.md) | How is the server stopped, and when may it be killed? |
| [daemons-and-runaways](daemons-and-runaways.md) | What happens when one of several programs dies, never stops, or is replaced? |
| [exec](exec.md) | How does a command run inside the group? |
| [views](views.md) | How are a running group's files shown, and what hides the host's copy? |
| [whole-backups](whole-backups.md) | How does whatever the volume accepts come back whole? |
| [upgrade](upgrade.md) | How do 0.2.0's folders open whole, with none of its log or links in our code? |
| [versions](versions.md) | How is everything encoded, and what does an upgrade take? |
| [pinned-runtime](pinned-runtime.md) | How could an upgrade keep connections? |
| [rolling](rolling.md) | How are nodes restarted in turn, and what does that cost? |
| [keeping-sessions](keeping-sessions.md) | How is Samba updated without ending its sessions? |
| [operators-tools](operators-tools.md) | Which of the operator's tools is furthest from a plain folder? |
| [real-hosts](real-hosts.md) | How are Linux's own clients, packages on covered hosts, LUKS and dashboards tested, and what did that find? |
| [debian-13](debian-13.md) | How are two releases of Debian built for, tested, and upgraded between? |
| **Measuring** | |
| [lab](lab.md) | How does one machine fake a cluster's faults? |
| [load-generator](load-generator.md) | What counts as a pause, and as a right reply? |
| [office-load](office-load.md) | How are thousands of SMB and NFS clients played and checked, and what does CTDB do at the same crash? |
| [baseline](baseline.md) | What did the first working build do? |
| [peers](peers.md) | How long do etcd and GlusterFS take? |
| [figures-of-0.8.0](figures-of-0.8.0.md) | What did each run of 0.8.0 measure, and what stands in the way of each target? |
| [figures-of-0.7.0](figures-of-0.7.0.md) | What did each run of 0.7.0 measure, beside 0.6.0 and the first version? |
| [final-figures](final-figures.md) | What did each run of 0.5.0 measure, beside 0.4.0? |
| [earlier-figures](earlier-figures.md) | What did earlier releases measure: crashes, the hot load, recovery, other servers and many groups? |
| [prefetching](prefetching.md) | How does a busy server wait less for its memory? |
| [stage-timing](stage-timing.md) | How does a node know where a request waited? |
| [data-path-steps](data-path-steps.md) | What did each step of the rebuild gain, on the whole product? |
| [where-the-time-goes](where-the-time-goes.md) | How far is each phase of the main job from the hardware's limit, and what do the machines do meanwhile? |
| [bottlenecks](bottlenecks.md) | Where did the time go, as it moved? |
| [cost-of-safety](cost-of-safety.md) | What did the fixes after 0.2.0 cost? |
| [cost-of-0.6.0](cost-of-0.6.0.md) | What do the fixes of 0.6.0 cost? |
| [cost-of-0.7.0](cost-of-0.7.0.md) | What did the fixes of 0.7.0 cost? |
| [cost-of-the-bug-fixes](cost-of-the-bug-fixes.md) | What did the fixes after 0.3.0 cost? |
| [one-pool](one-pool.md) | What does one pool meet on separate machines? |
| [whole-fleet](whole-fleet.md) | Does one configuration hold 400,000 connections through five faults? |
| [whole-fleet-placed](whole-fleet-placed.md) | Does it still, with groups that place and heal themselves? |
| [hot-load-on-separate-machines](hot-load-on-separate-machines.md) | Do crashes and rejoins at half the hot load stay under 400 ms on real paths and throttled disks? |
| [office-on-separate-machines](office-on-separate-machines.md) | Do 14 Samba groups serve an office of 3,000 through crashes? |
| [crowded-machine](crowded-machine.md) | How many groups can share a machine? |
| [idle-cost](idle-cost.md) | What does an idle group cost? |
| [fleet](fleet.md) | What got in the way on separate machines? |
| **Checking** | |
| [lossy-paths](lossy-paths.md) | Can a crash at 5% loss always be over in 1.5 s? |
| [limits-of-promise-4](limits-of-promise-4.md) | Which misses of promise 4 are ours? |
| [simulator](simulator.md) | What did the simulator and the models find? |
| [audits](audits.md) | What did clients' own records show, and what did they miss? |
| [testing-the-log-fixes](testing-the-log-fixes.md), [network and restart](testing-the-network-and-restart-fixes.md), [processor](testing-the-processor-fixes.md), [files and upgrade](testing-the-file-and-upgrade-fixes.md), [handles and leads](testing-handles-and-leads.md), [new mechanisms](testing-the-new-mechanisms.md), [trials of those](trying-the-new-mechanisms.md) | What did independent model testers find in 0.5.0's fixes? |
| [gate](gate.md) | Why did the tests refuse sound work, and how did they become quick? |
| [fixes-in-0.6.0](fixes-in-0.6.0.md) | What did 0.6.0 fix? |
| [testing-0.6.0](testing-0.6.0.md) | What did independent model testers find for 0.6.0? |
| [testing-0.7.0](testing-0.7.0.md) | What did an independent model tester find in 0.7.0? |
| [checking-0.7.0](checking-0.7.0.md) | Which checks has 0.7.0 had, and which does it lack? |
| [old-cases](old-cases.md) | Are the bugs of earlier releases still fixed, and does each known loss have an attempt and a test? |
| [eased-tests](eased-tests.md) | Which tests were eased, and what did that hide? |
| [unsteady-tests](unsteady-tests.md) | Which tests failed now and then, and why? |
| [contradictions](contradictions.md) | Where did the manual disagree with itself, and which side won? |
| [old-kernel](old-kernel.md) | How is the kernel that users have tested? |
| [sources](sources.md) | Where did the code depart from the RFCs and its libraries' manuals? |
| [manual-pages](manual-pages.md) | Where did the served calls differ from Linux's? |
| [structure](structure.md) | How are the folders layered, and what was written twice? |
| [seams](seams.md) | Where does work on overload, checkpoints, health and gateways go? |
| **Bugs** | |
| [bugs](bugs/README.md) | What went wrong after 0.3.0, one file for each? |
| [open-bugs](open-bugs.md) | Which known bugs have no test yet? |
| [no-fix-verdicts](no-fix-verdicts.md) | Which known issues really have no fix? |
| [leads](leads.md) | What is suspected, or left over from a fix, and untried? |
| [unmerged](unmerged.md) | Which work is in the history, but not in the tree? |
