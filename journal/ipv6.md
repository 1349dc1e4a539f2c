# How do two families share one stack?

**Problem.** A group could have only an IPv4 address. The log already held addresses of either family, but packets, the table of flows, listeners
and the server's own address did not. Those last two are in formats that [releases share](pinned-runtime.md), so they were cheapest to change before 0.5.0.

## The table of flows

An IPv4 flow fitted one word. An IPv6 one takes 20 bytes.

| Option | `build/tcp-bench`, ns a request with 3,000 IPv4 connections: the best of five to seven runs | Verdict |
|---|--:|---|
| Before | 471-496 | |
| The whole key in the table | Not timed | An idle connection took 3,094 bytes, and failed its test of 3 KiB |
| A keyed hash as the key | | Not built. A new primary has another key, so two open connections could collide at a failover |
| A table for each family | | Not built. IPv6 would still miss the 3 KiB |
| The hash in the table, and the key compared in the row | 553 | The row is wanted next anyway. Prefetching goes by the hash alone |
| **The same, hashing three whole words, with the parser inlined** | **522** | Chosen. The two changes were not timed apart |

So IPv4 pays about 25 ns a request, which is 5% of the stack's time. The machine was busy, and single runs were up to twice as slow.

## Listeners

Most servers bind two sockets to one port, and each must get only its own family's clients. One queue for a port, filtered at `accept`, would have
answered a SYN that nobody could take. So each family has its own ports, and a dual-stack socket takes from its two queues in turn.

diod, told `0.0.0.0`, then refused every IPv6 client while the group was "protected". That is what Linux would do, but nothing said why. `status` now names such an address.

## Fragments

IPv6's routers cut nothing, and the gateway's kernel is one. A datagram of Kerberos is often larger than a path. Cutting it in the primary would have made `check`
join it again, so the gateway does, to the 1,280 bytes that every path carries. Clients' fragments go through the joiner that IPv4 had.

A mapped address in an IPv6 header is dropped by the parser itself. It would otherwise be the very same value as an IPv4 client's.

## Tests

The tests and fuzzers of TCP and the gateway run a second time with `OVER_IPV6=1`. Compiling each twice would have lengthened the gate. Eight tests are
skipped there: seven are about IPv4's identification and Don't Fragment, and one about paths narrower than IPv6 allows. `tcp_peers_test` takes the same variable for Linux's client.
The simulator has only IPv4.
