# Open bugs that have no test yet

Model testers showed those that are marked ✓ on the real programs. The others are known from runs or readings that the journal records.
Each moves to [its own file](bugs/README.md) when it gets a test or a fix. The causes come from reading. Each table is worst first.

## Hangs and pauses

| What goes wrong | Cause, or where to look |
|---|---|
| ✓ A server that a script wraps is not started again if a job of its pre-forked helper listens | [Its account](bugs/background-job-was-taken-for-the-server.md) |
| ✓ A server with more memory than its disks can hold stalls the group once the log is full, and `restart --force` does not get in | Each replay comes to the same overdue cut, whose failure ends the runtime. [Its kin](bugs/forked-heap-filled-the-disks.md) |
| A full Samba group [pauses for seconds](crowds.md) when all sessions begin at once | Their first requests are 7 to 11 s of work for one core |
| If a gateway's delay to the backups leaps to 150 ms just as the primary fails, what it held for 3,125 clients takes up to 1.8 s | [The eighth audit](audits.md#the-eighth-audit). It did not recur in 48 tries, nor in 32 on 0.5.0 |
| Behind gateways that cannot send, a first dial costs 3 to 6 s | [A probe's answer does not say which way it came](bugs/detour-skipped-some-gateways.md) |

## Tools

| What goes wrong | Cause, or where to look |
|---|---|
| ✓ `status` says "serving" while the only gateway carries nothing | It asks only for a link to the primary |
| If some interface forwards but not the clients', `status` and `doctor` name it, but exit with 0 | Nobody knows which is the clients' |
| A gateway's `/health` stays green if it cannot restore its route | [Its account](bugs/gateway-never-restored-its-route.md) |
