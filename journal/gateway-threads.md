# The gateway's threads

**Problem.** One group may need 300,000 small packets a second each way, a lone request should not
pay for that, and 128 groups must not slow each other. A TUN write runs the rest of the kernel's
network stack, so it dominates: in a profile of one saturated thread, nearly all of the top entries
were the clients' TCP stack and waking the clients.

## Design

**A TUN device for each group**, instead of one device with several queues. With queues the kernel
spreads flows, not groups, so most packets would arrive on a thread that does not own their group,
unless an eBPF program steered them. With a device each, routing does the steering, a flood fills only
its own group's queue, and keepalived can track the device as a sign of life. The multi-queue design
was not built. The price is that closing a device is slow, so that is done off the carrying thread.

**A group lives on one thread**, with its core and six links, so the core needs no locks.

**Only writing is spread.** At first, up to 48 packets a turn were written on the spot. More were split by flow
into four lanes for a pool of threads. The fence has to reach those threads: each checks epoch and
lease before every write, and raising the epoch waits for writes under way before the gateway reports
it.

## Measurements

`build/gateway-bench`, three runs each on an idle machine with 32 cores, at commit 51c5434. The
variants differ by one constant in `gateway/egress.cc`, or by the `threads` setting.

| Variant | Result |
|---|---|
| Lone request, written on the spot | p50 0.119-0.124 ms |
| Lone request, always through the pool (`kInlineCostPerTurn = 0`) | p50 0.253-0.258 ms |
| Saturated, one thread for everything | 108,000-130,000 packets/s each way, on 1.0 core |
| Saturated, four lanes | 438,000-473,000, on 4.4-4.7 cores |
| With eight client threads: four lanes | 389,000-429,000, on 5.0 cores |
| With eight client threads: eight lanes | 421,000-498,000, on 5.1-5.6 cores |

Always using the pool doubles a lone request's time, and never using it misses the target by more
than half. Eight lanes gain 12% at saturation for as much more CPU; four already exceed the target.
We went to eight later (0a20624): behind Redis's clients a write costs 11 to 16 µs, and four lanes were
nearly full at 220,000 requests/s.

So one core carries about 120,000 small packets a second each way, or 430 MB/s of large ones.

## Wrong guesses

- A bare TUN write was known to cost 1.7 µs, and we allowed 4 or 5 with a real client behind it. A
  packet's whole round trip through the gateway costs 8 µs. A gateway that forwards to other
  machines does not run their stack, and has not been measured alone.
- On a machine with a load of 55, the same benchmark gave anything from 130,000 to 334,000 packets a
  second, and could not tell the lone-request variants apart. Those runs were discarded.

## With one buffer and lanes

At an upload of 285 MB/s the relay's thread was full. At the mean load it took 0.44 core, of which a profile gave 44% to TUN
writes, 16% to `send` and 13% to sleeping.

**Packets are read once.** Each read goes to the end of a block of 256 KiB. A bulk flow's packet stays
there, so a batch is a slice of the block. A small flow's is copied to a block of its own kind, and the
next read overwrites it. So a few small packets never pin a large block, and the limit can count whole
blocks, of which up to a quarter is unused. Replies are written from where the link decrypted them.

**Writing has a budget of time.** The old rule counted packets in a turn, and bulk's turns are short, so
it kept nearly all writes on the relay's thread. Now that thread may write for a third of its time. A
writer is woken only for eight packets' worth of work. The fence reaches the writers as before; without
its wait, the test of it failed in nine runs of ten.

**The link's queue follows its rate.** Lanes need about 1 MiB queued, which on a slow link would undo
the priority of small flows. So the queue is what the link has lately taken in 2 ms.

| Change | Without | With | Runs |
|---|---|---|---|
| Reading once and the budget, with digests in the log, before the links had lanes: upload | 285 MB/s, relay 99% (under `perf`) | 357, relay 87% | 1 |
| A queue that follows the rate, against 128 KiB: upload | 618 MB/s | 830 | 1 |
| The budget, against all writes on the pool: upload | 878 ± 127 MB/s, relay 46% | 1,048 ± 36, relay 61% | 4 turns |
| The same: download | 1,073 ± 75, relay 50% | 1,144 ± 81, relay 69% | 4 turns |

A turn is 0.3 s within one run, in which the variants alternate. Figures are medians with a standard
error, and their bytes are those on the gateway's card. State was in memory. The first row does not part its changes, and the others show
no more than that the budget costs no throughput and that the longer queue matters.

Alone, under `gateway-bench`, the gateway now echoes 1,230-1,350 MB/s of 60 KB segments (three runs), where 0.2.0
echoed 358 (one). Small packets are unchanged in runs side by side: 444,000 a second against 434,000, and a lone
request 0.25 ms against 0.25-0.33. 128 idle groups take 0.34-0.45 core against 0.31-0.33, in two runs: each turn
visits every group of the thread, and now also times its stages.

### What failed

**Holding back acknowledgments** (in 6907369, removed by 7416ed9). A primary sets PSH only at the end of its
output, so the first plain acknowledgment of a short reply with PSH frees nothing that is needed, and could
wait for the next packet. That was about a fifth of clients' packets. At the mean load, 26 turns each:

| It may wait | Packets to replicas, a second | Relay, cores | All nodes | p50, ms |
|---|---|---|---|---|
| Not at all | 6,170 ± 60 | 0.388 ± 0.008 | 2.56 ± 0.03 | 1.20 ± 0.02 |
| 2 ms | 5,450 ± 40 | 0.376 ± 0.006 | 2.57 ± 0.04 | 1.25 ± 0.04 |
| 5 ms | 5,380 ± 40 | 0.368 ± 0.006 | 2.54 ± 0.04 | 1.25 ± 0.04 |

We expected a third fewer messages. But acknowledgments come in bunches, one for each batch of replies, and
often with a request, so most already shared a message. That was not worth a table of flows and a timer.

**At most one batch in 250 µs** cut the packets by 36% and the primary's thread by 0.035 core. Its timer cost the
relay 0.04, and the median rose by 0.3 ms (9 turns).

**Leaving all writes to the pool for 20 ms** once the budget is spent eased the relay by a tenth of a core, and
carried no more.

### Not built

**Threads for reading.** Reads take 0.17 core at an upload of 950 MB/s. They take 0.46 under Redis, where the relay
is 85-91% busy, but its turns then only grow longer: one gateway carried 363,000-393,000 requests/s, and
two 337,000-371,000 (three runs each). Each reader would have to share the backlog.

**Batched system calls.** A TUN device has none but through io_uring. Entering the kernel is at most a third of
a read's 1.2 µs, and nothing beside a write's 12.

The mean load's relay still takes 0.34-0.45 core, depending on the day's cost of a wake-up. 78% of it is in the
kernel, and 7% in our own code. In a lab a write also runs the router, the client's TCP and the client's wake-up.

## What is left

Groups are placed on threads by count, not by load. Two busy groups may share a thread while another
idles. Beside a saturated group on another thread the median is unharmed (0.16-0.18 ms), but the p99
varied from 0.5 to 5.8 ms, and we did not find out why.
