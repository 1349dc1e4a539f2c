# Which known issues really have no fix?

**Problem.** Several rows of the README's table "Data or answers" rested on an argument that no fix exists, and each argument came from the author of the code.
A model tester who had written none of that code attacked them.

**Rule.** A row may move to "Limits" only if no fix exists, and if the product then refuses, stalls or tells.

**Method.** The tester read the bug pages, the code and its tests, and compared the outside facts with the sources of Linux, Ganesha, OpenSSH and GNU tar.
Only the save in place was run. Every fix below is untried unless it says otherwise, and its size is an estimate.

| Row | Is there no fix? | What the product does | Verdict |
|---|---|---|---|
| `rdrand` in generated code | Agreed | It stalls and tells | May move |
| Other untrapped instructions | Agreed, except for `sgdt` and `sidt` in programs | It stalls and tells | May move, except for those two |
| A lone gateway refuses | Agreed | It refuses, and fails `/health` | May move |
| A view lacks long access lists | Agreed | It refuses with E2BIG | May move |
| Two disks go back, or lose their last write (two rows) | Agreed | It tells, and stops once the gateway returns | May move |
| A backup keeps to one file system | Agreed | `init` and `doctor` tell | May move |
| NFS clients see one quota | Agreed for users and inner folders, but not for a second `data` folder | It refuses writes past the true limit | The first part may move |
| Samba's lease break after 35 s | Agreed | It does not tell | Stays |
| Waits that count against clients | Agreed for routes and dials, but not for event loops | It tells only of the wait for a turn | Stays |
| A long computation | Not agreed | `status` names the longest entry | Stays |
| A save in place | Not agreed | The old version is lost, and only the writer hears of an error | Stays, and is wider than it says |
| A primary's wrong memory | Not agreed | The wrong bytes are sent | Stays |

## Where the argument holds

### `rdrand` and other untrapped instructions

Linux gives a process no way to make `rdrand` fault. Intel's processors can trap it for a virtual machine's guest, but the runtime cannot count on being a hypervisor.
The debugger rr has the same limit. What still escapes is code that cannot be told from data, and only running a translation of all the server's code would catch that.
We count that as another design and not as a fix.

Clients never get contradicting bytes. `status` says that the server is not deterministic, `UnderstudyServerNotDeterministic` fires, and after a crash the group stalls and names `restart --force`.
For arithmetic that differs between vendors, `status` and `doctor` warn beforehand. The limit on servers that are not deterministic already covers these cases.

**The exception.** `sgdt` and `sidt` in a program or library can be marked as `lsl` is, and answered with constants. The bug page says so itself. That takes about 40 lines in `src/runtime/code`,
and matters only on processors without UMIP.

### A lone gateway

The gateway hears the same whether the other machines have died or only its links have. It could drop SYNs in both cases, but then it would break promise 5 in the first.
So it refuses, no open connection is harmed, and it fails `/health`, which lets the router take its clients elsewhere.

### Long access lists in a view

Linux's `fs/fuse/acl.c` asks for a list with a buffer of one page, and turns ERANGE into E2BIG. The later versions that we read, which have a separate path for `getxattr`, use the same buffer there.
A page holds 511 entries, so no FUSE server can do better. The view gives E2BIG and never a shortened list, and `export` saves the list whole.

### Two disks that go back

The two runs on [the bug's page](bugs/two-old-disks-serve-until-the-gateway-returns.md) are indeed alike for every node that can be heard. We tried to separate them by something outside the state folder.
A marker elsewhere on the host goes back with a snapshot of the whole machine. A hardware counter that rises at each start misses a snapshot taken since the last start.
A hypervisor's generation id misses snapshots of a file system, and disks that lose a write. Each would catch some cases, and none would catch all.

A replica that resumes without every gateway's word records that, and `status` and `history` show it from then on. The group stops when the gateway that knows better returns.
The note has no metric and no alert, so only an operator who looks will see it. The limit belongs among the conditions of promise 1.

### A backup that keeps to one file system

GNU tar compares a folder's device number with its parent's, and skips the folder with no error. A FUSE server cannot choose that number. A second copy on the host's own disk would be found, but could be silently stale.

`init` ends with a warning and the list of folders, and `doctor` repeats it. This is the weakest telling that we accepted. The job itself still succeeds, `init` does not ask for consent as had been planned,
and `doctor` files the sentence under a check that passed. A group that was formed by an earlier release never sees the words of `init`, so the upgrade steps should repeat them.

## Where it holds in part

### NFS clients and quotas

Ganesha's VFS module calls `statvfs` on the path of the handle's file system, and on nothing nearer to the file. So the runtime cannot know the user or the inner folder.
The limits still hold, and a write past one is refused with `NFS4ERR_DQUOT`. That part may move.

Ganesha does ask separately for each file system, so a second `data` folder could have its own answer. Today a full first folder makes every other export look full too.
The objection to a device number for each folder was that clients' handles would go stale, but that applies only to groups that exist. New groups could have it from `init` on.
That takes about 150 lines in `src/runtime/fs` (`mounts.cc`, `status_calls.cc` and `handles.cc`), and a mark in the volume. It must be checked that renaming between folders still works.

### Samba's lease break

No clock is both true and within 35 s of its last reading, and the runtime cannot know which client is the rival. But the rival reads old bytes with no error, and nothing tells the operator afterwards.
The row could move if `status` kept a note of each outage that the server saw as a leap of its date while clients were connected. That takes about 40 lines in `src/replica/group/group_clock.cc` and `src/cli/status_command.cc`.

### Waits that count against clients

A route's slow move and a dial that has backed off have no fix while other clients are served, since the server has one clock. A bare server sees the same after a cut in the network.
However, `status` reports neither of them.

The event loop is different, because it is our own rationing that hides input which has arrived. [The bug's page](bugs/timers-overtake-hidden-input.md) has a fix: reveal whatever has waited for a second.
It was rejected on paper because light clients would wait for a whole rotation. That is a cost in time, and the present rule costs connections. It takes about 40 lines in `src/tcp/turns.cc`, and should be built and measured.

## Where it does not hold

### A save in place

**The loss needs no holes.** The README names only files with holes. But a plain file is lost as well if its new version grows past a quota. We set a folder's quota to 1 MiB, wrote a file of 600,000 bytes,
and saved over it from the start in pieces of 32 KiB, through `understudy exec`.

| The save | Its result | The old version |
|---|---|---|
| 600,000 bytes, in place | It succeeds | Replaced |
| 2,000,000 bytes, in place, in two runs | EDQUOT after 1,044,480 bytes | Gone. Nothing is rescued, and `status` has no note |
| 2,000,000 bytes, with `O_TRUNC` | EDQUOT after 1,044,480 bytes | Rescued, and `status` says so |

Linux loses the file too. But `scp` saves this way, and it is the very case for which [old versions](old-versions.md) were built.

**The argument proves only that the first write cannot be refused.** Keeping the old bytes needs no refusal. Nor would it copy every block that a database overwrites: `Overwrite::follow` already knows whether a descriptor's
writes go on in order from the start. So keep the blocks that such a run replaces, outside the quotas, as an old version. Drop them when the run breaks, and rescue the version if a write is refused.
A database that rewrites its header then costs a few spare blocks, and a wrong guess never refuses anything. A log that is rewritten in a circle would be kept twice, which has to be measured.
That takes about 250 lines in `src/runtime/fs` (`overwrite.cc`, `old_versions.cc` and `regular_file.cc`), and in the volume's chains of versions.

### A long computation

The argument was that a computation without calls offers no point at which to log the time. But the harm is done when the server next reads the clock, and that reading is such a point.
[The bug's page](bugs/computation-counts-against-clients.md) already outlines the fix: the primary ends the entry there and logs the place, and a backup that has run past it replays.
To make replays rare, a backup whose own entry has run for long can wait at that reading for the primary's word.

That takes about 400 lines in `src/runtime/host/clocks.h`, the runtime's scheduler and `src/replica/server`, with a new kind of entry and a run of the models. It would cure leases that begin after the computation.
Other clients would still wait through it, which belongs to the limit of one core.

### A primary's wrong memory

A fix exists, and [was begun](bugs/primary-alone-answers-from-wrong-memory.md): let no output leave before two machines have computed it. Its price is time, since 6 of 300 seeds missed promise 4 beside a laggard.
Eleven more never recovered, which the page puts down to a rule that is missing. So this is a choice of speed over safety, and perhaps the right one, but it is no proof.
Finishing it takes about 150 lines in `src/replica/commit/output_gate.cc` and the checkpointer, with changes to `models/doubt.pml`.

The product also does not refuse, stall or tell in time. The client gets the wrong bytes, and the two sound backups are rebuilt from the primary. The report then blames the server as not deterministic.
The manual asks for ECC, but `doctor` does not look for it. A warning where Linux shows no EDAC memory controller would take about 30 lines in `src/cli/doctor_command.cc`, though a virtual machine usually cannot tell.

## The second review

Another model tester, who had written none of the code either, attacked the arguments that stood at 039f0699.

| Row | Is there no fix? | Why |
|---|---|---|
| A primary's wrong memory | Agreed only where no backup can compute the reply in time | See below |
| Eight crashes that pass for a memory limit | Agreed | Something that ends every replica at one size, and at no other time, is a memory limit. The other choice is to stay down until an operator comes |
| A file that full disks cannot hold twice | Agreed | The blocks do not exist, and Linux loses the file too |
| Waits that count against some clients while others are served | Agreed | The server has one clock |
| NFS's restart after outages that add up | No exact fix | Kerberos bounds the hold, and leases bound how fast it drains. But promise 6 spoke of one outage, so it promised more than the product does. Without Kerberos nothing imposes the restart, and only its default does |
| A long computation, a save in place, and a second `data` folder's free space | Not agreed | The first review's fixes stand, and are not built. [The one for saves](old-versions.md) was worked through and costs too much |

**The argument about wrong memory proved less than it claimed.** It shows that one of two replicas must answer alone while the other rebuilds or cuts. But the code gave up on its backups after 10 ms, even with all three in step.
In a protected group, the tester changed four bytes on the primary, and sent a request that computed for about a second and then read them. Three replies of 14 were wrong, because the primary happened to finish first.
With a computation of 0.2 s, or with none, all ten were right. Promise 4 does not forbid waiting a few hundred milliseconds for a backup that is running the same entry. The cost is that such a reply waits for the quicker backup.

### Are the promises narrower than they must be?

| Condition in the manual | Verdict |
|---|---|
| Both disks lose a write without a trace | Imposed. No node that can be heard differs from one after a power loss |
| The operator vouches that a replica is dead | Imposed. Two old members behind a cut are a majority, and nobody can reach them to say otherwise. It takes a command, and no fault brings it about |
| A killed process loses its input | Imposed, if no input may keep a group down |
| Witnesses for a restarted disk; routing within half a second; a gateway that hears nobody | Imposed by safety, and by clients' timers |
| One survivor's server must keep up | Imposed. The reply does not exist until some machine has computed it |
| A disk of 250 to 750 ms a write, lossy paths, and a refusal that is up to 1.8 s late | Not imposed. [They are ours](limits-of-promise-4.md), and the manual admits that for the first two |
| A load that nearly saturates the machines | Imposed only at full load. Below it, the misses are the known issues of the window and the rejoin |
| `restart_after_outage` | Imposed only with Kerberos |
