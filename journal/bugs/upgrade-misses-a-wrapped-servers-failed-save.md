# `upgrade` passes over the failed save of a server that a script starts

Status: open

**Found by** a model tester, from another's lead. Under `sh -c 'server; exit $?'`, a server failed to save at SIGTERM. `upgrade` from 0.3.0 or 0.4.0 exited with 0, without its question.

**Cause.** The old releases report only the end of the first process. That is the shell, which dies of the signal, as it does after a good save.

**To try.** Ask whenever the first of several processes dies of the signal. The three machines must then agree on that count, though a backup may replay the end before its `upgrade` has looked.

**Test.** `test_known_wrong_answers.py::test_an_upgrade_asks_if_a_wrapped_server_fails_to_save`, an expected failure.
