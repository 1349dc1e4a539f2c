# `upgrade` passed over the failed save of a server that a script starts

Status: fixed

**Found by** a model tester, from another's lead. Under `sh -c 'server; exit $?'`, a server failed to save at SIGTERM. `upgrade` from 0.3.0 or 0.4.0 exited with 0, without its question.

**Cause.** The old releases report only the end of the first process. That is the shell, which dies of the signal, as it does after a good save.

**Fix.** `upgrade` asks whenever the first of several processes dies of the signal. Each machine counts them before the signal, and records that. A backup may replay the end before it has counted,
but the machine that signals cannot, and [it tells the others](a-late-upgrade-misses-the-refusal.md). A wrapper that handles the signal and exits with 0 was taken at its word, [until later](upgrade-believed-a-wrapper.md).

**Rejected without a try.** The old runtime's trace of calls shows each `exit_group`. But it misses a crash, and slows the replay and the save.

**Test.** `test_an_upgrade_asks_if_a_wrapped_server_fails_to_save` in `tests/cluster/test_upgrade_saves.py`, which was an expected failure.

**Cost.** Such a server needs `--kill` after a good save too. The upgrade of any server with several processes takes 5 s longer, since a checkpoint's helpers look the same for a while.
