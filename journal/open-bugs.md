# Open bugs that have no test yet

Model testers showed those that are marked ✓ on the real programs. The others are known from runs or readings that the journal records.
Each moves to [its own file](bugs/README.md) when it gets a test or a fix. The causes come from reading. Each table is worst first.

## Lost sessions and wrong answers

| What goes wrong | Cause, or where to look |
|---|---|
| ✓ After `init --image`, the handle of a lost snapshot reads another snapshot, and an NFS listing skips and repeats names | An image keeps the handles' key, but neither the snapshots' counter nor the seed of names |
| ✓ A move to another runtime drops the unread output and the status of a finished command | `Carry` has no jobs |
| ✓ A switchover forgets that a backup's memory was found wrong, and a rebuild then copies it | `comparisons` reads only the present leader's verdicts |
| ✓ A group that moves to another pool is cut off from its old pool's servers | A reload leaves the blackhole route of a group that has gone |
| ✓ After several faults, a read gives EIO for a block that a replica which is catching up has | `Losses::fate_of` |
| ✓ A thread that waits for its child's SIGCHLD never gets it. The pending signal of a deleted timer is still delivered | `send_signal` goes by the first thread's mask |
| ✓ A blocked read of a pipe, eventfd, timerfd or signalfd gets EAGAIN after a later O_NONBLOCK | A woken call reads its settings again |
| ✓ A datagram goes to the older of two sockets on one port, though the other is connected to its sender | `UdpSocket::find_receiver` |
| ✓ The server cannot connect again from a bound port while that is in TIME-WAIT | `Streams::is_free` |
| ✓ `connect` gives EINVAL while a gateway on the client's own host restarts | The blackhole route |
| ✓ Under keepalived, the last machine refuses no IPv6 client | Linux answers no neighbour solicitation for an address on `lo` |
| A gateway that is cut off from everyone resets SYNs while the majority serves | [Its account](bugs/cut-off-gateway-resets-a-resent-syn.md) |
| NFS clients all see one folder's quota as their free space | [Ganesha never asks as the user](quotas.md) |
| After a restart of all three, a late packet may fit a new connection on the same ports | The ends of connections are in no checkpoint |
| [Some instructions](../src/runtime/README.md) besides `rdrand` make replicas diverge | They cannot be trapped |

## Hangs and pauses

| What goes wrong | Cause, or where to look |
|---|---|
| ✓ A replica that missed a rewrite of most files never catches up, if they take over half its disk. Emptying its folder cures it | A copy frees nothing of the old checkpoint before it is whole |
| ✓ A server that exits with 0 is not started again if a user's background job listens | `may_serve` takes any such orphan for its successor |
| ✓ Four new threads that compute for 2 ms between calls kept input out for 25 s | An untimed thread's first share is 2,048 calls for each ms of a round |
| After all three restart and one disk is wiped, the group may ask for `trust` | [Uncommitted entries become the floor](simulator.md#the-run-for-050) |
| ✓ A read of a bad block waits for a backup whose disk is stuck | One lender is asked at a time |
| ✓ After a resting group's primary crashes, replies that fall due are up to 3.3 s late | The new primary's clock starts from an entry that is up to 3 s old |
| A full Samba group [pauses for seconds](crowds.md) when 1,000 sessions leave, or all begin at once | A close is priced at nothing |
| ✓ Copying a once sparse file of 12 GiB from under 54 snapshots holds all clients for 8 s | `Whereabouts::next_stored` passes each mark within one call |
| ✓ `upgrade`, run again beside an empty folder, keeps the group down and gives circular advice | A finished upgrade announces nothing |
| If a gateway's delay to the backups leaps to 150 ms just as the primary fails, what it held for 3,125 clients takes up to 1.8 s | [The eighth audit](audits.md#the-eighth-audit) |
| Behind gateways that cannot send, a first dial or a takeover costs 3 to 6 s | [A probe's answer does not say which way it came](bugs/detour-skipped-some-gateways.md) |

## Tools

| What goes wrong | Cause, or where to look |
|---|---|
| ✓ No critical alert fires while the server is down. `status` says "serving" while the only gateway carries nothing | Both ask only for a primary |
| ✓ After 200 notices, no limit or refusal is reported | `Notices::add` has one cap for all kinds |
| ✓ Key rotation ends a `prefill`, and blinds `status --watch` | They read the keys once |
| ✓ Snapshots that are taken within a second have names from the future, which can recur. `--every` does not count from midnight. A change of `data` hides snapshots from `.snapshots` | `History::add`, `period_of`, `list_snapshots` |
| ✓ An image is taken for a folder of 0.2.0, with wrong advice | `who_wrote` |
| ✓ The manual's `mount` recipe fails in a script | Nothing waits for the mount |
