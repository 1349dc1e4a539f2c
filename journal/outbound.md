# How does the server reach other machines?

## The problem

An earlier trial, as a file share's administrator, stopped first at this: Samba could not ask a directory who its users
were. Only DNS went out. winbind also needs UDP, since it finds controllers on UDP port 389.

## Where a connection comes from

| Option | Why it lost |
|---|---|
| A socket of the primary's host, with its bytes logged | It dies with the host. The peer may or may not have had the last request. Not built |
| A gateway's address, by NAT | It ties the connection to one gateway, which would have state. Not built |
| **The virtual address, through the same stack** | Chosen. After the handshake it is an ordinary record, so no promise needs a new argument. Peers must route that address |

## Who chooses the initial sequence number

The first design had the leader choose it, and log it before the SYN. That is one more commit for each connection.
Instead the runtime derives it from its logged randomness and clock (RFC 6528), and it travels in the action. The SYN is then output like any
other: the digest check holds it back, and every leader sends the same.

A stack sees events long before earlier actions, so it may learn of the answer before the dial. Numbering dials, with a set of
those answered early, would handle that; a forced restart, which sets the server back, would then need more. Neither is there. Only actions
add and remove dials, and a new leader starts none until its first barrier has passed. That costs a dial under way one commit at a takeover.

A SYN-ACK that a gateway held through an outage is not believed. Linux forgets a half-open connection after 63 s, and
would reset our ACK. The SYN is sent again instead, which costs a round trip.

A new leader echoes a timestamp of zero until it has heard the peer. A handshake's last ACK cannot: SYN cookies keep the
options in that echo. So an outbound connection that has heard nothing yet echoes the logged SYN-ACK.

## UDP

| Option | Why it lost |
|---|---|
| Like DNS: the primary's host asks, and logs one reply | It comes from three addresses, is not fenced, and suits only one answer to one question: not syslog. Not built |
| An action that the leader sends at once and forgets | A backup would drop all that the server sent between the crash and the takeover. Not built |
| **An action that stays in the table until a leader logs that it has left** | Chosen. A takeover repeats the last 20 to 50 ms |

UDP has no window, so anyone could fill the log with it. The leader logs a datagram only from an address and port that the
socket has written to, and at most 256 KiB an entry. TFTP, which answers from another port, does not work.

## Which gateway

A SYN has no client's packet to follow. Sending it through all gateways would do for TCP, but would multiply datagrams.
So each peer keeps one gateway while it answers, and takes the next after half a second of silence or an ICMP error. It is
the gateway that was *sent* through that is kept: the one that the answer came by may be unable to send. Traffic that is
never answered visits all gateways in turn, and loses its share at one that has no path.

## The socket

A socket may be in an epoll set before it connects, so it cannot be swapped for a `ClientSocket`. Folding that class into `TcpSocket`
would give every client's connection the queues and addresses of a local one, all of them prefetched at each request. So the
`TcpSocket` keeps a `ClientSocket` behind it. A descriptor that names a `ClientSocket` is still a client's, which is how sessions are told from servers.

`check` reaches a group's real peers, as the server would if it were started by hand. `--outbound` replaces the list with stand-ins.

## Addresses of sixteen bytes

Connections, dials, datagrams and the list hold an `IpAddress`, so IPv6 needs no new form of them. An IPv4 one takes one more byte in the log, and
an idle connection 32 more in memory (1,905 against 1,873). `tcp-bench`'s `Stack`, in ns a request at 3,000 connections, in turns on a busy machine:
518, 499 and 943 before; 490, 972 and 803 after. That noise would hide a small loss. Still IPv4 only: `ServerSpec`'s address, `DnsQuestion`,
and the table of listening ports, which has no family.

## Figures

On a busy machine, `bench/table outbound --seconds 8` gave 0.97 and 1.00 of a client's round trip (0.86 against 0.88 ms, and 0.98 against 0.98).
The audit's `outbound` set, 16 faults under 200 connections of load: 3,842 connections, none wrong; of 20,321 datagrams, one was lost, at a loss
of all power, and a takeover repeated 9 to 16. The simulator struck 304 connections in 1,000 seeds.

## What Linux taught

Of 13 cases in `tests/syscalls/outbound_test.cc`, 11 agreed at first. A second `connect` that runs into `SO_SNDTIMEO` gives EALREADY, not
EINPROGRESS; that is copied. A `shutdown` between a refusal and its report makes every later `connect` fail with EINVAL; that is not.

The simulator's first failure, on most seeds, was its own: the model peer answered the server's listening port. So was the audit's,
which seems to have taken one of the background load's connections for the peer's.
