# What happens when one of several programs dies, never stops, or is replaced?

An earlier trial found three ways for a group to be useless, or unpatched, without saying so. A database behind a shell wrapper
died, and `status` said "protected". One endless PHP script left the group down until an operator ended every session. And a patched
library was never noticed.

## Daemons

| Option | Why it lost |
|---|---|
| A supervisor such as runit as the `command` | It works today, but `status` sees nothing. Not built |
| Each daemon as a job, like `exec`'s, started by the primary | Jobs outlive restarts and end without a caller. Every rule would need an exception. Not built |
| **Processes of the server that carry a daemon's number** | Chosen. Starting one again is a timer in the runtime, so nothing is logged, and a failover needs no thought |

They stop after the rest, since the rest may need them to save. They start together with it: nothing says when a stock daemon is ready.
That is why a socket that logs to `/dev/log` is tied to no daemon. Each message goes to the one that listens now, or else to the
replica's file, so none is lost to the order of starts or to a death.
At first the journal's messages went there too, and rsyslog garbled sssd's; they stay in the file. Debian's rsyslog, sssd and winbindd were each run so.

## A computation that never ends

| Option | Why it lost |
|---|---|
| Interrupt at a count of branches, as rr does | It needs an exact hardware counter, which many virtual machines lack and which differs between vendors. Not built |
| Count in instrumented code | Every loop of every server pays, and generated code must be rewritten too. Not built |
| The primary interrupts anywhere, and logs that process's registers and changed pages | It is true preemption, and the only one that would let PHP's own time limit fire in such a loop. But backups must stop and drop what they computed meanwhile, shared memory included, and the log grows with the heap. Not built; the one to try next |
| **A logged death from the moment of its last call** | Chosen. `exec`'s commands had it already, and the simulator covers it |

The others wait for `computation_limit`, and then for a restore. The hard part is whom to spare. Killing Redis in a long script would lose
its memory, and it need not be the first process: it may lie under a shell. So only a *worker* is killed: a descendant of a process that
had called `listen`, and no orphan. That is a flag set at the fork, because it is read at every return from a call.
A thread that waits for a disk is silent too, and is spared.

## Replaced code

The runtime already rechecks each host file that it remembers. After each pass it compares the files that are mapped with what the host has
now, by size and time, since inode numbers differ between machines. A `reload` forgets all files, so mapped ones are asked for again. A script that
was read and closed is not noticed, and a program copied to each host at another time may be named after a failover.
