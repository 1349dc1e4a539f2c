# `systemctl reload` succeeded though the node refused the file

Status: fixed

**Found by** an independent model tester, by reading.

**Cause.** `ExecReload` only sent SIGHUP, with a `/bin/kill` from `procps`, on which the package does not depend.

**Fix.** It runs the hidden command `understudy reread PID`, which queues SIGHUP with a value. The node answers such a signal with
its verdict, and the command's exit code is that. No answer in a minute is a failure, as from an older node that still runs
under the new unit. The cover rereads by itself, so its verdict is whether it can.

| Option that lost, on paper | Why |
|---|---|
| `Type=notify-reload` | Needs systemd 253, and Debian 12 has 252 |
| Checking the file in the command | Only the node knows that its own address has changed, or that a new port is taken |
| Asking over the node's link | Needs the address and the key from the very file that is in doubt, and a cover has no port |

A signal carries no words, so the reason is in the node's log, which `systemctl status` shows.

**Test.** `tests/cluster/test_reload_verdict.py` runs each unit's own line against a real node, and fails with the old units. No test runs systemd itself.

**Cost.** Replicas now log a refusal in the gateway's words.
