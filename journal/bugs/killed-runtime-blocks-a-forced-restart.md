# A spinning server could not be restarted once its runtime had been killed

Status: fixed

**Found by** an independent model tester, who killed runtimes at random during `restart --force`.

**How it showed.** The server's first process spins, and someone kills the busy process on the primary. From then on `restart --force` says that it is killing the server, and
times out. `status` says only that there is no primary, as it did after any failover during a spin. The group stays down until that replica is restarted.

**Cause.** A leader whose runtime had died in an entry was taken to be stranded until it got past that entry, and a restart then waits for the coroner's finding.
A spin never gets past, and never dies again. `status` took its note on spins only from a primary that serves.

**Fix.** A leader whose server spins is not stranded, unless it is repeating what clients saw, or the coroner has given up. `status` takes the note from the leader.
Forgetting a death after some time lost without a try: a deadly request may compute for any time first.

**Test.** `tests/cluster/test_spinning.py`, which failed without either half of the fix.

**Cost.** None.
