# Idle clients that had once uploaded slowed every later upload

Status: fixed

**Found by** a model tester. [The buffer budget](../buffer-budget.md) caused it, so no release has it.

**How it showed.** 3,000 clients each stored 300 kB in Redis, and fell idle. One more, 30 ms away, then took 12 s to store 2 MB on machines of 2 GiB. 0.5.0 takes 0.8 s.

**Cause.** The idle clients' empty windows used up the budget, which left the new one its floor of 8 KiB.

**Fix.** [A window of up to 128 KiB counts only as it is filled](../buffer-budget.md#windows-that-idle-clients-keep).

**Left.** If the room has run out, and a takeover finds none even for one more segment each, some clients resend by their own timers.

**Tests.** `Budgeted.IdleClients*`. The property test had required that every window is honoured. It now requires that no client is left to its timer, under the same bound on memory.

**Cost.** See the design.
