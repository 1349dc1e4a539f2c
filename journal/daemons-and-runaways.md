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

## Replaced code

The runtime already rechecks each host file that it remembers. After each pass it compares the files that are mapped with what the host has
now, by size and time, since inode numbers differ between machines. A `reload` forgets all files, so mapped ones are asked for again. A script that
was read and closed is not noticed, and a program copied to each host at another time may be named after a failover.
