# A crowd of processes stayed on a busy core

Status: fixed

**Found by** a profile of a crash with 3,125 Samba sessions.

**How it showed.** Clients waited for up to 4.8 s, because the server had half of one core while most others were idle.

**Cause.** The watcher that moves the server off a busy core looked at one process at a time. Among thousands, it took seconds to see enough.

**Fix.** Each hand-over between processes is timed. [The journal](../turn-on-a-busy-core.md) has the options.

**Test.** The crashes of `bench/table samba-faults`.

**Cost.** About 0.5 µs for each hand-over, with 40 processes or more.
