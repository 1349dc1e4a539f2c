# A lagging backup and a background job froze every client

Status: fixed

**Found by** a model tester.

**How it showed.** A thread worked for 15 ms at a time and slept for 1 ms between. After a backup had been frozen for 1.5 s, no client was answered for 5 to 14 s.
The server's timers ran on, so mosquitto ended the session of a live client.

**Cause.** The primary owed the backup a rest for all of the server's work, but could pay only by putting rounds off. Only input needs rounds. If timers took over
three quarters of the time, the debt was never paid, no round was logged, and the backup got no help either.

**Fix.** A rest [puts off whole entries](../fair-rounds.md#turns-that-do-not-depend-on-prices), for at most 200 ms, and has no say in which of them hold rounds. Rounds grow to match the work that timers cause.
Both are in the replica, so they also help a server that keeps an older runtime. In the runtime, timers now fire once a round. Before, each entry of input gave such a job another turn.

**Tests.** `test_clients_take_turns_with_a_background_job_while_a_backup_lags`, `Timers.TheyFireOnceARound`, and the seeded `Pacer.InputHasItsTurnsAndTheServerItsRestWhateverEitherCosts`.

**Cost.** During a rest, input is acknowledged late too. A timer may fire up to one round later than before.
