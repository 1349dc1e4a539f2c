# `check`, `lab up` and `doctor` passed servers that did not serve, and a power loss erased `history`

Status: fixed

**Found by** the project's own earlier tests, and for `doctor` an independent model tester.

| How it showed | Cause | Fix |
|---|---|---|
| `check` said "served 4 connections" of a server that never accepts | The stack completes handshakes by itself | The server must answer or hang up, and not on everyone at once. A `--client` must connect |
| It named nothing that kept nfs-ganesha from exporting | `name_to_handle_at` was refused in silence | It is reported |
| `init` and `lab up` succeeded while the server kept exiting | They returned when it first listened | It must last 1.2 s, or 5 s after an exit |
| `doctor` exited with 0 for a group that was down | It ignored the verdict of `status` | It exits with 3 |
| `history` was empty after a power loss | Takeovers were in memory | They are written to the state folder, in the background |

**Left.** Without `--client`, a server that hangs up on the unknown line still passes, with a note that nothing shows that
it serves. Failing it would fail diod. No wait can show that a server will never exit. `doctor` is also how a file is
checked before use, so gateways that are all new in it and not yet started get only a warning.

**Tests.** `test_a_server_that_listens_need_not_serve` in `tests/cluster/test_check.py`,
`test_a_server_that_keeps_ending_once_it_listens_is_quoted` in `test_lab.py`, and
`test_doctor_passes_only_while_a_client_would_be_served` and `test_history_outlasts_a_power_loss` in
`test_operations_watching.py`. nfs-ganesha itself was not run again.

**Cost.** `init` takes 1.2 s longer.
