# TCP or packed UDP between gateway and primary

**Problem.** The link carries clients' TCP packets, so running it over TCP is TCP inside TCP: one
lost packet on the link holds up every connection behind it. Packing packets into sealed datagrams
avoids that, and looked cheaper too.

## Measurement

Both were built as an echo between two lab machines, with a fixed rate of packets and a fresh batch
every 250 µs: the real TLS link, and datagrams sealed with AES-GCM and sent with UDP segmentation and
receive offload. The UDP side had no handshake, replay protection or congestion control, so its cost
is a floor. It is `bench/gateway/transport.cc` in commit e61088f. The machine was shared (load 50 to
75 on 32 cores), so the tails are noisy. Each cell is two runs; CPU is the sender's, for a round trip.

| Case | | TLS over TCP | Packed UDP |
|---|---|---|---|
| 1,000 packets/s | p50 | 0.08-0.09 ms | 0.07 ms |
| 300,000/s of 128 bytes | CPU a packet | 0.78-0.87 µs | 0.76-0.79 µs |
| | p99 | 2.1-2.4 ms | 0.7-0.9 ms |
| 100,000/s of 1,440 bytes | CPU a packet | 3.7-3.8 µs | 3.2-3.3 µs |
| | p99 | 6.6-11.7 ms | 2.6-3.1 ms |
| 20,000/s, 1% loss each way | lost | 0 | 1.7-2.4% |
| | p99 | 1 and 177 ms | 0.3-0.7 ms, of those that arrived |

## Choice

TCP. UDP saves 3 to 15% of the link's CPU, far less than expected, because batching has already
removed the cost for each packet. Its tails are better, but under loss each missing packet costs one
client a 200 ms timeout, so its true p99 at 1% loss is over 200 ms. And it would need its own
handshake, replay window, congestion control, fragmentation of 64 KiB segments, and a settling rule
that copes with holes.

## What the tails turned out to be

Two host defaults, rather than TCP itself.

- **Congestion control.** This host defaults to BBR. At 144 MB/s, three more runs gave a p99 of 14,
  254 and 342 ms with BBR, and 7, 15 and 29 ms with CUBIC. With small packets there was no clear
  difference. BBR also cut a group to 4% of its load when both backups became 100 ms late, because it
  kept its old round trip for ten seconds. Links then asked for CUBIC, and [later for Reno](link-congestion.md).
- **The least retransmission timeout**, 200 ms. At 1% loss, four runs gave a p99 of 41 to 193 ms with
  CUBIC, and 20 to 51 ms with `TCP_RTO_MIN_US` at 20 ms. Links set it where the kernel has it (6.15
  and later). Debian 12's own kernel does not, so there a lossy path to the primary still stalls all
  clients for 200 ms at a time. That is the price of this choice.

## Writing from other threads

At the hot load, encrypting and sending took about 45% of the primary's one thread. Batches of 48 KiB
or more then went to writer threads, which [lanes](lanes.md) have since replaced. OpenSSL does not allow one session to be read and
written at once, so a lock covers the cipher and `send` runs outside it. A second session for the
other direction, or our own record layer, would avoid the lock; neither was tried, since both mean
designing cryptography.

The lock has a price where bulk goes both ways over one link. Echoing 60 KB segments on an idle
machine, a gateway carried 313-337 MB/s on 1.3 cores with writer threads, and 424-433 MB/s on 1.0
without. So gateways do not use them. Replicas do, since their links to peers carry bulk one way.

A review found that OpenSSL never renews a traffic key by itself, and a hot link would pass AES-GCM's
limit in half an hour. Links now send a key update every 64 GiB.
