# Which thread carries a link's bytes

**Problem.** Under bulk, receiving, TLS and copies filled the main threads of the gateway and the
primary. A byte was copied four times to send and three to receive. Writer threads took only the
sending, and shared a lock with the reader. The aim was a link that carries well over 1,200 MB/s each
way with its loop nearly idle, and costs a small message nothing.

All figures are from a virtual Zen 5 with 32 CPUs, with nothing else running. Its speed wandered by up
to half from one hour to the next, so compare only within a table.

## What each change gained

`build/link-bench`, with `--directions 1` and `2`: messages of 256 KiB over loopback, and 1 MiB kept
queued. Three runs each. The round trip is that of a small message on the same link, behind the bulk.

| | One way, MB/s | Busier loop | Round trip, p50 | Both ways, each |
|---|---|---|---|---|
| Writer threads and a lock (f265b4a) | 813-1,075 | 97-99% | 2.3-2.9 ms | 565-706 |
| Lanes, no lock, fewer copies (83de123) | 995-1,128 | 11-12% | 0.9-1.3 ms | 837-1,019 |
| Up to four connections (c32b71e) | 3,106-3,218 | 28-29% | 0.6-0.7 ms | 2,058-2,738 |

The first row has one copy more each way than 0.2.0, as it was a step on the way. With the last, one
run each gave 2,919 MB/s for packets of 1,448 bytes, 2,631 for messages of 5 KiB and 3,624 for 4 MiB.

The whole group, from `bench/table upload-memory download-memory --seconds 1.5 --warm-up 0.7`, at
c32b71e with parts switched off. Three runs each, in turns.

| | Upload, MB/s | Download, MB/s |
|---|---|---|
| Everything on the loops | 361-442 | 608-778 |
| Lanes, one connection | 896-925 | 921-1,024 |
| Lanes, up to four connections | 1,111-1,279 | 1,073-1,156 |

## The lock

OpenSSL does not let one thread read a session while another writes it.

| Option | Verdict |
|---|---|
| Kernel TLS | Needs the `tls` module, which this kernel lacks. Not tried |
| Our own record layer, on OpenSSL's traffic keys | Would save OpenSSL's copy, but makes nonces and key updates ours to get wrong. Not built |
| A TCP connection for each direction | No acknowledgment could ride on a message. Not built |
| **A TLS session for each direction, on one connection** | Chosen |

The second handshake travels inside the first session, which binds the two with nothing of our own.
It costs one more round trip when a link for bulk is dialled. Other links keep one session and stay on
the loop, so administration still works between versions.

## The copies

Three remain each way: OpenSSL's own, the kernel's, and one between them that lets a system call carry
many records. We meant to remove that one too. A bare OpenSSL program, one thread at each end, three
runs each:

| | MB/s |
|---|---|
| 128 KiB gathered for each `send`, 256 KiB for each `recv` | 984-1,102 |
| A `send` for each record, from OpenSSL's buffer, with `MSG_MORE` | 918-981 |
| `recv` into OpenSSL's buffer, a record ahead | 990-997 |
| The same, 256 KiB ahead | 905-1,049 |

So it stays. In an upload, all copies outside the kernel are 10% of a lane's time, the cipher 40 to
45%, and the kernel 34 to 45%.

## One connection is not enough

That table is also the limit of one lane. We had reckoned on 1,800 MB/s, from the costs of the cipher
and the socket measured apart. Parting those two between threads could at best double it, and was not
built. A bundle already numbered what it sent, for long paths. So above 400 MB/s it now gives whole
messages in turn to up to four connections, each of which gets lanes as any link does. They open on
demand, so that a gateway with 128 quiet groups has none.

## When to use a lane

A lane adds a wake-up to each message's way, so the choice goes by rate and not by size: a lone 64 KiB
write at the mean load stays on the loop. The hot load in memory, one run of 2 s each:

| A direction moves above | p50 / p99, ms | Primary's main thread | Primary, in cores |
|---|---|---|---|
| Never | 3.2 / 12.3 | 96% | 1.9 |
| 130 MB/s, with a checkpoint in the run | 2.4 / 8.7 | 74% | 2.7 |
| 33 MB/s | 2.0 / 3.7 | 67% | 2.5 |

We took 65 MB/s, which lies between the mean load and the hot one, and left the mean load's CPU as it
was (2.96 cores in one run, against 2.93-3.01 in two). Lanes buy latency with CPU: at these rates a
receiving lane spends 20% of a core to save its loop about 6%.

## Small messages

A hop is three system calls: `send`, `epoll_pwait2` and `recv`. A post to a loop that is awake now makes
none, and nobody reads the eventfd. `build/link-bench --directions 0 --gap-us 0`, three runs each:

| Round trip of 128 bytes | p50, µs | CPU, µs |
|---|---|---|
| Bare TCP and epoll, without TLS | 80-93 | 70-75 |
| Before | 90-101 | 83-91 |
| After | 86-106 | 77-92 |

**There was nothing to gain.** The kernel has 86% of the samples, and 55% are waking and being woken.
OpenSSL has 7% and our code 2%. Only fewer messages can help.

## What failed

- **Lanes that share one epoll instance** (83de123) balance themselves. But each packet that came before
  the first thread had got up woke another: a backup's eight lanes woke 3,000 times a second for
  290 MB/s. With an instance each, three woke 3,500 times for 780 MB/s.
- **A timerfd that stays armed**, in place of a timeout on each wait: 87-99 µs a round trip against
  82-99, in four runs each.
- **No timer slack.** At the mean load, two runs each could not tell it from the usual 50 µs.
- **`std::ranges::copy`** of constant bytes goes one byte at a time in GCC 12.
