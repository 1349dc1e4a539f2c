# Behind a router that fragments, clients got other packets' bytes

Status: fixed

**Found by** an independent model tester, who listed what the code assumes.

**How it showed.** A tunnel cleared Don't Fragment, cut our packets in two, and lost one piece. From then on the client
joined each packet's head to the tail of the one before, also across connections, and only TCP's checksum objected. In
an earlier trial with 1% loss, 12 of 2,676 downloads of digits were wrong, with no error. Linux served 3,046 rightly.

**Cause.** Every segment had IP identification 0, which RFC 6864 allows as long as routers obey Don't Fragment.

**Fix.** The primary keeps one count for each client address, and moves it on by the number of pieces that the kernel
will make of a segment. It outlasts connections. Gateways number nothing, so restarting or changing one is harmless.

**Options.** A throwaway model sent 3 million packets to one address, in bursts of 1 to 10, and 2% lost a piece. These are
wrong joins for each million, before the checksum, by how many later packets a client keeps a leftover piece for.

| Numbering | 32, as Linux does | 30,000 | 120,000 |
|---|---|---|---|
| From zero in each burst | 19,431 | 20,037 | 20,037 |
| For each connection, as on Linux: one connection | 0 | 0 | 19,539 |
| The same, 100 connections | 7 | 6,818 | 16,721 |
| **For each address**, any number of connections | 0 | 0 | 19,610 |

The last column is RFC 4963's wrap, which 16 bits cannot escape. There we equal one Linux connection, and are 17% worse
than a hundred. These lost on paper:

- A fixed table of counts, by a hash of the address. A quiet client that shares a busy one's slot gets numbers at random.
- One count for all. The same for everyone, and it tells any client the group's traffic.
- A logged ceiling, as for timestamps. A busy address would need a commit every few milliseconds. So a new primary starts at
  random, and may meet a leftover of the old one's, once, as a second Linux connection may at any time.
- Counting bare acknowledgments too. A neighbour behind the same NAT could then see which forged segments draw one, and find
  a connection's sequence numbers. No router cuts 68 bytes, so those carry zero, and only longer ones count.

**The rest of the header.**

| Field | Finding |
|---|---|
| Don't Fragment on an answer to a ping | One larger than the path was dropped. It is now numbered, by counts of its own, and may be cut |
| Don't Fragment at the smallest segment size | By reading, a path under 128 bytes hung. Such segments may now be cut, as on Linux |
| Resets, the gateway's too | 40 bytes, so never cut |
| TTL, Diffserv, ECN | 64 and zero. ECN is never agreed to, so no mark is owed an answer |
| IP options | Skipped on the way in, also in a first fragment. None are sent |
| Clients' fragments | The gateway drops leftovers after 64 other fragments, as Linux does, or after 2 s, against its 30 |

**Tests.** `tests/tcp/routers_test.cc`. Its seven stories fail with the old header.

**Cost.** One look-up for each segment with data, which is lost in the noise: at 3,000 connections `tcp-bench` gave 474 to 726 ns a
request before and 523 to 771 after, on a busy machine. At most 131,072 addresses are remembered.
