# What 0.6.0 fixed

This is the list as that release gave it. [The bugs' own pages](bugs/README.md) have the causes, and 0.7.0 has replaced some of these rules.

Fixed as soon as the nodes have rolled:

- A backup that lags no longer freezes clients beside a background job. A returning replica is sent its backlog faster than a heavy load adds to it.
- Connections in every state get past a gateway that crashes or cannot send. Keepalive no longer resets live clients after a stall.
  Two groups that fail over together keep their connection, and a download on a lossy path keeps its pace after a failover.
- The server's monotonic clock waits for clients whose TCP has backed off, and stands in an outage also after a `restart` that gave up. A resting group's timers are on time after a failover.
- `trust` uses no other log than the latest that it showed, and does nothing if the group has changed or recovered meanwhile. Of two uses on separate disks, the later prevails. After one that was cut short, old connections are still reset.
- Damage in a log before the checkpoint no longer loses the entries after it. After a power loss, the 5 s for gateways count from when the replicas hear each other.
- A cover moves no files that a bind mount also shows outside `data`, and puts back those that 0.5.0 moved. Views show their top folder as it is, and keep a file readable that was only copied.
- Exports, rescues and `prefill` get past a bad block, and name its file. An export to FUSE is synced. `export --state` gets past a computation at the log's end.
- `init` forms nothing if it is interrupted. `exec` reports a signal only if that ended the command. `restart` keeps the runtime while a replica's release is unknown.
- Two `roll`s never take out the last two gateways, and `roll` keeps a `drain`. A reload that reorders the replicas is refused, and a refused one changes nothing.
- `status` and `doctor` no longer call a serving group down when they are busy, or cannot reach its primary.
- A gateway holds output through a brief loss of contact. A pinned runtime runs with `vm.memfd_noexec = 1`.
- `trust` and `export --state --skip-damaged` recover from a disk whose replica was being rebuilt. A bad log label loses no entry, and a snapshot can be rescued without the list of data folders.
- Passing read errors no longer make a replica write over its checkpoint. A repair keeps a block's last sound copy, and waits for no stuck peer. A bad log sector that only a laggard needs takes no replica out.
- One replica's wrong memory no longer wins through a rebuild: a copy and its source have one vote until they have matched the third. If nothing can show which memory is right, `status` says so, and the group stalls should the server use the difference.
- A replica with no room for two checkpoints catches up. A backup that restarts while the primary's paths drop large frames no longer stalls the group.
- A reset is repeated until the client knows. A peer that is dialled across a stall no longer takes it for a round trip. Clients on a gateway's own host wait while it is down.
- A dead or slow name server fails no lookup that another would answer, and stuck host files hold up no others. A host file goes with a higher folder that is swapped during an outage.
- `upgrade` asks for `--kill` if a start script dies of the signal. Its peers stop when one refuses, and it leaves an empty folder empty. A move to another runtime waits until `exec` has taken its output.
- A host without FUSE guards its `data` folders, which then give errors. A backup daemon's next job on a view misses no change. A deep scratch folder no longer makes an export take much memory.
- `UnderstudyGroupDown` fires when a primary serves nobody. Running commands outlast a key's rotation. `snapshot take` waits for a second that has had no snapshot.
- `restart --force` gives a server that computes as it saves, or that meets an outage, its whole `stop_timeout`. Two reloads at once both get their answer.
- A request that ends whole replicas, as under a memory limit that they cannot read, no longer keeps the group down. A replica starts on a disk that an unfinished checkpoint has filled.
- When the disks fall behind, uploads are slowed evenly, and small requests no longer queue behind them. A checkpoint hurries once the log has outgrown its room.
- A primary whose server alone is throttled hands over. The role no longer circles among machines that each run a gateway, and leaves the active one's machine after 6 to 12 s.
- A failover no longer resets a connection whose client has finished and closed. A client whose handshake a crash or power loss interrupts no longer takes that for a round trip.
- `status`, `doctor` and `/health` pass no gateway that has lost its route, refuses clients, or does not forward from their interface. `/health` answers while groups are removed. IPv6 packets whose options ask for it are dropped.
- The server cannot read a part of the state folder through a bind mount. A cover on a host that lacks a `data` link keeps the closed folders behind it. A view shows other attributes beside a long access list.
- A disk's short stall no longer makes a returning backup copy a checkpoint. For that, a disk that sticks while a backup is far behind holds up commits for 700 ms.
- A client that connects while its gateway is frozen for over a second no longer takes that for a round trip.

Fixed in the runtime, and so only from a server's next `restart`:

- [Saving over a file](../docs/files.md#saving-over-a-file) works on a full volume and at a quota, or is refused before the file is emptied. An upload that meets a rename no longer cuts the renamed file.
- Access can be taken away on a full volume. A file that is made at a quota gets its access list. A folder that is added to `data` keeps its default list.
- A watch no longer hides a host file's changes. After an outage, host files are checked before they are used.
- Linux's checks between users apply to SIGIO, low ports, scheduling calls, pipes, sockets and more.
- Snapshots keep no scratch files, and a folder that has left `data` counts for no quota. A clone is of one moment.
- An epoll server with a mapped file no longer diverges after a restore. Patching a call no longer rewrites another instruction.
- Chains of passed sockets, and nested epoll sets, no longer keep a group down. `restart --force` gets past a call that does not return. A process with thousands of watched files exits at once.
- A forked server is restored despite a bad block in its program, or tens of thousands of mappings in each worker.
- Threads that loop on calls no longer keep input from the server. A rebuild ends beside a slow `prefill`.
- inotify tells of what NFS clients write. A growing host file no longer gives ESTALE.
- Two requests no longer see the same microsecond, which stopped beanstalkd's timeouts. Calls into the vsyscall page give the server's time.
- No read or `poll` times out while its input waits for a turn. New threads and timers' jobs no longer keep input out.
- Clients that send and never read can no longer get the server killed. First windows shrink from 128 to 4 KiB as connections grow in number.
- A save finishes though it stalls, is begun anew or spans a restart. For that, use can pass `volume_limit`, up to twice its size and an eighth over the disks' room. It never passes a quota.
- A dropped snapshot keeps only the files that are open in it. Snapshots' schedules count from midnight. After `init --image`, a lost snapshot's handle is stale, and listings go on where they were.
- A `data` folder stays in place though a host lacks the link to it in a scratch folder. A client's background job is no longer taken for the server.
- SIGCHLD, deleted timers, woken reads, sockets that share a port and dials over TIME-WAIT act as on Linux. A flood of one kind of notice hides no others.
- The time of day stands in an outage, so NFS locks and SMB sessions outlast it. A command of `exec` sleeps no longer for that.
- An SMB or NFS client's save in place no longer stops at blocks that a snapshot shares. A quota keeps the room of a named stream that is being saved over.
- A long `fallocate`, ZERO_RANGE or FICLONE is refused before it changes anything, or finishes. Listing a snapshot that has been dropped gives ESTALE. A store to a mapped file may pass `volume_limit` instead of raising SIGBUS.
- A rename over one of a file's several names no longer passes a folder's quota. An added `data` folder that the primary cannot inspect is open to the server's user alone.
- A second copy of the blocks above all files, in the new file `spare`, lets `export --state` get past damage there.
- A server that runs short children no longer gets a false ENOMEM. A heap that many forked workers share is stored once in a checkpoint.
- Sessions that leave together no longer hold up the rest. Nor do calls that visit thousands of processes, or checking their memory. `fstat`, `getcwd`, and running or mapping a program in `data` no longer hold up other threads for the disk.
