# Open bugs that have no test yet

Model testers showed those that are marked ✓ on the real programs. The others are known from runs or readings that the journal records.
Each moves to [its own file](bugs/README.md) when it gets a test or a fix. The causes come from reading. Each table is worst first.

## Hangs and pauses

| What goes wrong | Cause, or where to look |
|---|---|
| ✓ A server that a script wraps is not started again if a job of its pre-forked helper listens | [Its account](bugs/background-job-was-taken-for-the-server.md) |
| After all three restart and one disk is wiped, the group may ask for `trust` | [Uncommitted entries become the floor](simulator.md#the-run-for-050) |
| A full Samba group [pauses for seconds](crowds.md) when 1,000 sessions leave, or all begin at once | A close is priced at nothing |
| If a gateway's delay to the backups leaps to 150 ms just as the primary fails, what it held for 3,125 clients takes up to 1.8 s | [The eighth audit](audits.md#the-eighth-audit). It did not recur in 48 tries, nor in 32 on 0.5.0 |
| Behind gateways that cannot send, a first dial costs 3 to 6 s | [A probe's answer does not say which way it came](bugs/detour-skipped-some-gateways.md) |

## Tools

| What goes wrong | Cause, or where to look |
|---|---|
| ✓ `status` says "serving" while the only gateway carries nothing | It asks only for a link to the primary |
| `doctor` exits with 0 if all the gateways in its file are new and have yet to start. So does `restart` while the gateways have the old `ports` | `awaits_new_gateways`, `restart_server` |
| If some interface forwards but not the clients', `status` and `doctor` name it, but exit with 0 | Nobody knows which is the clients' |
| A gateway's `/health` stays green if it cannot restore its route | [Its account](bugs/gateway-never-restored-its-route.md) |
