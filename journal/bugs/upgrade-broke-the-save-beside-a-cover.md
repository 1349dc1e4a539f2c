# `upgrade` made the server's save fail beside a cover, and went on
Status: fixed

**Found by** an independent model tester.

**How it showed.** A group of 0.3.0 had its cover, and a `logs` folder inside `data`. On SIGTERM the server opened a new log, got EREMOTE, and
exited with 1, unsaved. `upgrade` warned, changed over, and exited with 0.

**Cause.** The configuration that `upgrade` writes for the old replica had no `data`. A cover's guard outlasts its service, so the old replica
took it for another group's. And no end of the server made `upgrade` stop.

**Fix.** That configuration has `data`. An end other than status 0, the stop signal, or 128 plus that signal, makes `upgrade` stop before
any folder changes, until it is given `--kill`. That cannot bring back what the server held, but the failure is no longer a success.

**Wrong tries.** A run that began from the last checkpoint, which has no status, took that for a failure. And the end of the program that stands in for the server, with 127, was sometimes taken for the server's. If that
program has started, the old release no longer knows how the server ended, and `upgrade` can only say so.

**Tests.** `tests/cluster/test_upgrade_saves.py`.

**Cost.** A server that always exits with 1 on its stop signal needs a second run, with `--kill`.
