# Open bugs that have no test yet

Model testers showed those that are marked ✓ on the real programs. The others are known from runs or readings that the journal records.
Each moves to [its own file](bugs/README.md) when it gets a test or a fix. The causes come from reading. Each table is worst first.

## Wrong answers

| What goes wrong | Cause, or where to look |
|---|---|
| ✓ At a limit, an SMB save is cut off after it has passed the file's old size, and the retry is refused. Only the fragment is rescued. 0.6.0 loses the file too | [An old version](old-versions.md) is kept beside a newer one only while the file is shorter than it |
| ✓ At a limit, a save that cuts its file to a header and then grows past the old size is refused, and nothing is rescued | A shortened file keeps its room while it is open, but not its bytes |

## Hangs and pauses

| What goes wrong | Cause, or where to look |
|---|---|
| With the third replica away and no agreed checkpoint left, a doubt over wrong memory stalls the group at the first reply that differs. `status` says why | [Doubts](doubts.md). It ends 4% of the simulator's `memory` seeds |
| ✓ A server with more memory than its disks can hold stalls the group once the log is full, and `restart --force` does not get in | Each replay comes to the same overdue cut, whose failure ends the runtime. [Its kin](bugs/forked-heap-filled-the-disks.md) |
| If a gateway's delay to the backups leaps to 150 ms just as the primary fails, what it held for 3,125 clients takes up to 1.8 s | [The eighth audit](audits.md#the-eighth-audit). It did not recur in 48 tries, nor in 32 on 0.5.0 |
| With `--log`, if the state folder's disk is stuck and the log's is not, `status` says for good that the server is repeating a long computation, and never names the disk | `status.cc` takes any silent server that is replaying for one that computes. A model tester found it. Clients were served rightly |
