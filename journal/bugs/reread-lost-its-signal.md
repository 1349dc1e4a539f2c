# A reload could fail after a minute, though the node had reloaded

Status: fixed

**Found by** a model tester, in 5 of 12 tries with two reloads at once.

**Cause.** `understudy reread`, which the units run for `systemctl reload`, queues one SIGHUP that asks for a verdict. Linux drops it if another SIGHUP is pending.

**Fix.** It asks again each second until it has a verdict. So it also notices at once that the node has died.

**The option that lost.** Real-time signals do not merge, but one would kill a node of 0.5.0, which the new program reloads during an upgrade.

**Test.** `Reload.ARequestThatMeetsAPendingSignalIsAnswered`.

**Cost.** A node that takes over a second to reload does so twice.
