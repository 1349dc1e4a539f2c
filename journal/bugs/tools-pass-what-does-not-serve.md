# `check` and `lab up` pass servers that do not serve, and a power loss erases `history`

Status: open

**Found by** the project's own earlier tests.

**Cause.** `check` asks only whether a server runs and replays alike, and `lab up` whether it has listened once.
Takeovers are kept in memory.

**Tried.** Nothing yet.

**Test.** `test_history_outlasts_a_power_loss` in `tests/cluster/test_known_issues.py`, an expected failure. The other
two have no test.
