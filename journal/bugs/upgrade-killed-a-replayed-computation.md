# `upgrade --kill` ended a replay in a long computation, and lost confirmed files
Status: fixed

**Found by** an independent model tester, in the new upgrade from 0.3.0.

**How it showed.** A request computed for longer than `stop_timeout`, and 20 synced files followed. `upgrade --kill` met the computation in the replay, said that the server
had not ended after a signal that was never sent, and killed it. The rerun needed `--force`, and 0 of 20 files were left.

**Cause.** A primary that was silent and did not serve yet was taken to spin. The old release then made [its own mistake](forced-restart-in-a-replayed-computation.md), which I
had fixed in this release without thinking of the programs that the upgrade drives.

**Fix.** The command waits for a replay, and says why. The old `status` cannot tell it from a spin that never ended, so a kill there takes `--force` as well, and says what it may lose.

**Test.** `test_a_replayed_computation_is_waited_for` in `tests/cluster/test_upgrade_servers.py`.

**Cost.** A server that was spinning when its group stopped now needs both options.
