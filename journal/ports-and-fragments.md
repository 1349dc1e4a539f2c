# The gateway decides what comes in

## Ports

**Problem.** Packets for a virtual address are forwarded, not received, so no host's INPUT rules see
them. A Redis whose port every machine dropped still answered. Whatever a server opened beyond loopback,
an administration port included, was open to whoever could route to it.

| Where to filter | For | Against |
|---|---|---|
| In the runtime, at `listen` | One logged answer for all gateways | A change needs a restart, which ends connections |
| In the primary's stack | Knows the connections | Unwanted SYNs cross the links and are held for re-delivery |
| **In the gateway** | A reload changes it, and nothing unwanted gets further | It knows no connections |

The gateway refuses only SYNs. No connection begins without one, so that is enough, and it means that two
gateways whose files differ for a moment cannot break a connection that moves between them. A port that is
taken out of the list keeps its open connections, as behind a firewall that accepts ESTABLISHED.

There is no default. "All" is the fault, and "none" or a guess would take a working 0.2.0 service off the
network in silence. Nodes refuse to start and say what to add, and `status` names any port that the server
listens on and the list lacks. Commands that publish nothing, such as `export`, still read an old file.

## Fragments

**Problem.** The stack dropped fragments. A client that does not set Don't Fragment, or whose tunnel clears
it, shook hands and then hung for ever at its first full segment.

The gateway joins them, so that ports, flows, re-delivery and the primary see only whole packets, and a
packet that is no fragment costs nothing more. The primary could have joined pieces that took different
gateways, but then a fragmented SYN would pass the port list. Linux's own defragmentation, through
connection tracking, is no help: it cuts a forwarded packet up again.

The danger is a wrong byte, not memory. Identifications have 16 bits, so the remains of a packet that lost a
piece can complete a later one, and only TCP's 16-bit checksum stands in the way (RFC 4963). So remains go
after 2 s, or after 64 other fragments from that sender, which is Linux's `ipfrag_max_dist`. Overlapping
pieces drop the packet. The joined packet's checksum is always verified, whatever the device vouched for.

The first version of the cluster test passed without a single fragment: it narrowed a route that did not
exist. It now reads the router's own count of fragmented packets.
