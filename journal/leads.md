# Leads

Suspicions from independent model testers and from reviews, and what fixes left over. None has a test.
Unless it says otherwise, each comes from reading the code.

## May lose data or answer wrongly

The README has the known issues, and [open-bugs](open-bugs.md) those that have no test.

- After an outage, a checkpoint's time is by the late clock. With no gateway or client, a computing server's time of day once fell 5.6 s behind.
- A link-local name server loses its scope.
- A file with names on both sides of a folder's limit counts on one side until it is looked up.
- A tree export or a view holds no host name, so a restore from one on another host needs `host_name`.
- While a process holds a host file in a scratch folder open for writing, others do not see the host's changes to it.
- A new `init` against replicas of 0.5.0 still splits bind mounts.
- Unanswered dials and UDP do not hold the server's clock. If every copy of the server is frozen for 10 s while a worker runs, that worker may be killed.
- Sparing a deadly destructor is tested only in parts, since no such destructor is known.
- A `restart` that races another start could exit with 0 while the server is still stopping.

## Between users

- Two checks are stricter than Linux's. Nobody may make `.snapshots`, which would hide the real one from a restore. Low ports ignore file capabilities and `ip_unprivileged_port_start`.

## May stall or grow

- Ganesha keeps a file open after its client has closed it, so a file that was saved much shorter over NFS kept its old room for over 400 s. 0.6.0 does the same.
- 3,125 Samba sessions that all began work at once [wait 10 to 20 s](crowds.md#where-the-start-of-work-goes), and a rebuild under 6,000 of their requests a second takes 50 s.
- Without `--client`, `check` passes, with a note, a server that only hangs up on its probe.
- A new program on a view still waits for a checkpoint if its path leads through a folder whose names have just changed.
- Allocating 100 GiB [paused other clients](bugs/fallocate-wrote-zeros.md) for up to 1.1 s on four overloaded cores. It has not been timed on a quiet machine.
- A burst of uploads is [a quarter slower than in 0.3.0](sealed-sectors.md#against-030-in-a-burst-and-for-longer), and Redis about a tenth. Sealing explains only part of the first, and nobody has traced the second.
- In a systemd-nspawn container, `init` as root on the first replica's host is refused as if it ran elsewhere. This was seen, and went away once the container's own boot id was
  unmounted. A machine id would not do instead, since cloned machines share it, and their inode numbers too.
- The tutorial's four machines, as containers in one emulated guest on busy cores, formed a group and rolled a machine. But once keepalived ran, nodes' loops were up to 7 s late, and
  the group served nobody for half a minute. Starvation is the likely cause: in namespaces on the real processor, the same steps passed.
- [Three simulator seeds of 78,000](simulator.md#the-run-for-050) are not fully explained. Two miss 1.5 s beside a laggard. In one, a group needs `trust` after all three restarted and one disk was wiped.
- `exec` leaves 12 s after passing on a signal. Amid repeated takeovers the group's kill once came later than that.
- A Java thread that makes no calls keeps the compiler's threads from their turn, and runs slower code meanwhile. `-Xbatch` halved one program's time.
- A server that is ended while [a page is stepped](bugs/data-that-passes-for-rdrand-is-stepped.md) is
  reported "at address 0x0".
- Shown a Haswell, glibc uses `rep movsb` up to 12 MiB instead of 512 KiB. That cost nothing on a Zen 5, and was not tried on a Zen 3 or 4.
- A heap of tens of GiB that is new since the last checkpoint could bring its first cut near 1.5 s. So could
  protecting tens of GiB of shared memory. Shared memory that has been executable is still written inside the cut.
- On machines that have shrunk, shared pages and whatever the replay writes must still fit.
- Dead clients may outlive their timeouts under a long overload, since time in which the primary reads nothing is excused.
- A simulator seed missed 1.5 s with a backup 113 ms away: the winner was in a cut, handed over, and the second election
  cost 0.5 s.
- A checkpoint's copy is not paced by the network. In [the fleet](whole-fleet.md), catching up went with pauses of up to 447 ms.
- `init` asks its questions of one group after another. For 128 groups it took 15 s in all.
- The fleet's summary in `status` counts no gateway as well if forwarding is off, even one that serves only its own host.
- `test_an_operator_is_answered_only_once_a_gateway_or_all_disks_know` once met its timeout of 3 s on overloaded cores.
- If the primary changes in the moment between `upgrade`'s request to take its stop back and that entry's commit, the stop stays until `--timeout` has passed.
- A live `export` waits in vain while the server spins. A bad block that a restore passes over is not reported until the scrub finds it.
- ENOSPC from `/dev/full`, inotify or `shmget` waits while removed files are being freed. The first count of a huge, cold, sparse file reads its upper index in line.
- `covers.lock` is one lock for a host, and is held across questions on the network. While a view's top folder keeps changing, each `stat` of it takes a checkpoint.
- `lab up --data` refuses a bind mount, and advises an option that it does not have.
- A sweep of terabytes of readable, untouched memory would take most of an hour.
- If a primary with an unsendable entry restarts, and a gateway is away or has restarted too, a restarted backup still waits for that entry. Two scrubs may take their replicas out at once.
- Under pgbench, a lock wait with a timeout of 3 s took 6 to 7 s on a loaded machine. No test covers the replacement of an idle peer's link.
- Closing many listeners that share one port is quadratic. A hundred quick dials from one port took 8 s.
- A quarter of the simulator's seeds end after a divergence, before any test of promises 4 to 6.
- If a replica's own code aborted on an entry's bytes alone, a kill would not get it past. No such entry is known.
- A server that is not deterministic, and whose primary's memory is an unswept copy of its only running backup's, stalls at its next random reply.
- A replica of 0.5.0 does not say that it has copied an unswept checkpoint, so it keeps a vote of its own.
- If all three copies diverge in a replay that ends at a move to another runtime, none cuts, and `restart --force` is refused. One simulator seed showed it.
- A replica that already has a checkpoint, and returns to a disk that has since become too small, may fill that disk as it replays. Only a first copy is checked against the present files.
- Two overlapping moves of different seats may leave no two replicas that can link, until one is moved with `--dead`. This comes from reading.
- With nodes far apart, waits once kept growing for 5 s after a crash. Timers' output came 3 to 8 s late long after an outage, probably by the slowed clock.
- `snapshot take` fails, and does not wait, in the moment that a server starts. `init --image` gives `export`'s advice for an image that lacks a `data` folder.
- A killed gateway with 128 groups takes 5 s to exit, and `/health` times out meanwhile.
- Beside 300 busy clients of an event loop, a light one now and then waits a whole rotation, of 6 to 7 s. This was seen, also on 0.5.0. With 128 clients waiting, closes get only an eighth of the time.
- Seeds 7639 and 19023 of the simulator, near 3d399e42, miss 1.5 s after a stuck read on a lossy path.
- With distant backups, the ration of input may slow one uploader by 30%, and lengthen a crash's pause. Each was seen once, before it had a floor. `server_was_late` may hand over to a backup on the same machine.
- On slow disks under the hot load, a server that was being checkpointed ran next to nothing for 2 to 4 s. A backup was called far behind 0.8 s after it was ready. Both were seen, and not traced.
- Nobody has traced which change made Redis 12% slower than in 0.5.0.
- If a throttled primary's successor is soon throttled too, it keeps the role for about a minute. New connections took 1.6 to 2.1 s around a gateway's crash or restart. Both were seen.
- If `ssh` exits with 255, `roll -- ssh HOST reboot` may undo the drain in mid-reboot.
- Closes that wait for their turn may leave stale locks in Samba or PostgreSQL.
- A network cut during which the third replica restarts does not begin the wait for gateways again.
- One stalled gateway may suppress the echo of SYNs for the others' clients. A near crowd under load may look far, and use up the reserve of window.

## From the fixes for 0.8.0

- A cover, view or export on a machine of a given-up group goes by that machine until it hears of the later file. Covers may show the first day's files throughout a restore.
- After 4 of 28 power cuts around 0.7.0's `create`, it could not be repeated until a state folder was emptied. That has not been tried since `create` changed.
- `roll` lists a machine's replicas once, so one that is healed onto it during the wait is not drained. A newcomer whose disk fills after its offer is not replaced.
- A `newest` file that is damaged, and not missing, passes for sound in an export. `drain --undo` by a replica's name leaves its machine's mark. `create` passes over a silent machine if another has only `lost+found`. Exports and views do not follow a seat that has moved.
- Kerberos is known only by `/etc/krb5.keytab`, so a Ganesha with `KeytabPath` elsewhere may get a later clock than Kerberos allows.
- After an outage of 45 s that took the gateway along, Samba's date was true after 32 s and not 11, since it crawls while clients back off.
- In one run of four, replacing a file whose block was bad on all three replicas also had one replica rebuilt.
- In a folder's move, an opening that empties a file in another folder just as its session is ended is cut without a rescue. Symbolic links are searched only at the move's start, and the searches for sessions were not timed with thousands.
- Once all three copies have been restored, a pool of zeros counts as untouched everywhere. A seat that is moved by editing the file is not checked for memory. `apply_cgroups` ignores swap, and counts dirty pages as free.
- `Streams::fields` rebuilds three sums and a map, which no sweep hashes and the restored twin does not cover.
- Each seen once under `check`, unlike Linux: `mremap` fails across regions that Linux would shrink or merge, `mprotect` over a hole changes nothing, and `select` gives EBADF if another thread closes its descriptor.
- A tester's checker once saw a clock go back under 0.7.0, and did not trace it. The next such case was a command's monotonic clock, which runs ahead of the server's after a stall.
- On a starved machine, `test_clones_take_no_room_and_are_of_one_moment_beside_a_writer` once found the word "diverged" in a log that was not kept. A hand-over's message had that word then. Thirty more runs passed.
- On a starved machine, `test_the_switch_may_be_interrupted_at_each_step` runs past the group's first checkpoint, and then fails because the replica copies that.

## Checks that were lost with their mechanisms

Model testers compared the tests of 0.7.0 with those of 0.6.0, and found no equal for these.

- Wrong memory: "only the odd one stays in doubt, whoever led", "three differing sweeps blame nobody", and "memory that differs from both peers is replaced once" have no unit test. Only the simulator checks that `restart --force` ends a doubt.
- The window: the tests of `BulkInput` and `Chase` [are weaker](testing-0.7.0.md#tests-that-had-been-replaced) than those of the ration and the headroom, and failed when given the old workloads. No test bounds the pause of a failover while bulk waits.
- Clocks: no unit test covers a runtime of 0.5.0, and the test of a hold that is inherited from 0.6.0 checks no file's date.
- Covers: older groups, and `--accept-stale-files`, can still have stale files on a network or read-only mount, which no test now shows.

## Never tried by a tester

Restores on a machine that is short of memory.
The fixes 8b198082, 5f26d5bc, 98ba9f3c, 5c7daee6, 3d0d205c, 8990fbee and d9eafcad. Nobody has checked 70ff3b75, whose bound for silent clients is looser than 0.5.0's.
Views of users other than root, groups that share machines, and the clients'
timers under CUBIC. No group has really mixed processors.
Only the simulator has lost a disk, and never two, while a laggard copies the checkpoint that a new leader offers before its first commit.

## From a reading of the head start and the disk's turns

A model tester read these in the code, and tried none.

- While a runtime runs ahead, `keep_house` skips the volume's write-back, and `commit_staged` checks the disk's room only once. So a long sync on a nearly full joiner may take the log's room.
- `Checkpointer::whole_group_replays` also holds when no sound peer is in sight, and then cancels an overdue cut.
- A `staged` file that a power loss has left prevents the next head start.
- `lacks_only_holes` decides for all replicas from an index that may be lost on one alone.
- `Directory::consult` counts a majority as current even if fetching the later file that one of them named then fails.
- A group whose root's attributes are damaged on all three replicas probably cannot start its server. Folders in `.machine/aside` do not stop `init`.
- In the simulator, full logs on all three replicas make primaries resign in turn, with a message that blames the network's MTU.

The tester found these tests weaker than the ones that they replaced.

- `test_the_process_that_the_host_chose_is_killed` asks again while no kill is logged, without checking that the stand-in missed a replica.
- No test of the disk's pace has one long stall and then the recovery, and ten turns together must now wait as long as one step did.
- `TrueDates.NoRunOfOutagesUsesUpAnSmbHoldersTime` allows 32 s and one for each outage, where it allowed 30. With three outages that is a lease break's whole time.
- The simulator's seeds with deadly cuts ask for checkpoints while resets are still excused.
