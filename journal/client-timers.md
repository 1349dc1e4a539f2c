# Keeping a stall out of clients' timers

**Problem.** The audit saw a request wait 1.9 s. It had been lost with a gateway, 5 s after an outage
of the whole group, and its client did not resend it. We guessed that the client had taken the outage
for a round trip.

## Measurement

Linux clients sent one request into a stall, and we then read `TCP_INFO`. Each cell is the
retransmission timeout in ms, and in brackets how many more exchanges brought it under 300. It is 204
at rest, and idle connections kept that. One run each, with two replicas crashed.

| Client, request | Stall of 0.7 s | 1.6 s | 3.7 s | 10.6 s | 10.5 s, now |
|---|--:|--:|--:|--:|--:|
| Timestamps and SACK, 37 bytes | 256 | 748 (11) | 276 | 4,264 (25) | 204 |
| The same, 1 MiB | 1,448 (18) | 1,704 (17) | 4,232 (24) | 14,548 (34) | 204 |
| Timestamps alone, 37 bytes | 432 (6) | 208 | 492 (7) | 4,552 (25) | 204 |
| SACK alone, 1 MiB | 408 (1) | 1,640 (17) | 3,864 (23) | 6,528 (1) | 204, or 6,528 (1) |
| Neither, 37 bytes | 408 (1) | 832 (1) | 3,264 (1) | 6,528 (1) | 6,528 (1) |

Three seconds with all replicas frozen, or the gateway frozen or cut off, gave up to 9,300 ms, and there
the primary need not change. The guess was a third of the truth:

1. We echoed the timestamp of the client's latest resend, which can be half the stall old.
2. An acknowledgment that covers only segments sent once is timed from their sending, whatever it echoes.
   So clients without timestamps suffered too, and an upload gave many such samples.
3. A new primary's first acknowledgment echoes zero. That gives no sample, and the backoff stays.

## Options

| Option | Result |
|---|---|
| Echo the newest timestamp seen | It is what we did, as RFC 7323 says. It is cause 1 |
| Make up a fresh echo | Not tried. We do not know the rate of the client's clock |
| Probe, and acknowledge everything at once with the answer's timestamp | **Chosen.** It removes all three causes, for one round trip after stalls of a second or more |
| Put a byte in the probe, so that Linux does not ration its answers | We no longer have the acknowledged byte, and any other would contradict it |
| Answer resends with ICMP "host unreachable", which undoes a backoff (RFC 6069) | After 3 s a client without timestamps had a timer of 408 ms, not 3,264. But one with `IP_RECVERR` got EHOSTUNREACH from `recv`. A pause is better than an error |

The last is also the only way we found to make a client resend early after a gateway is lost.
Duplicate acknowledgments do not wake one that has backed off. So a client without timestamps keeps its backoff for
one exchange, and pauses that long if just that exchange is lost.

**The gateway says what is a stall.** A new primary cannot: it may have just restarted, and an idle log
is silent for a second anyway. A gap between a gateway's reports counts too, which covers a frozen
primary. One second is above a failover that waits out a lease, so that is never slowed.

**What went wrong on the way.** The first version added 520 ms to every outage. Its probes left before
the gateway had a primary, their answers were marked as held, and Linux answers one probe in 500 ms. Now
the primary waits for the gateway's word. The delay stayed, because a new packet could join a batch that
was already marked. A review then found that the answer's timestamp could be echoed minutes later, that
a client which kept sending could put off its own acknowledgment, and that a client which had moved to
a working gateway still waited for a probe.

## Our own timer

It had the same fault: output that sat in a gateway came back as a sample of seconds, which was logged
for the next primary too. A sample beyond the timeout now counts only once something sent later takes as
long. A path that really grows costs one more needless resend. The timeout also doubled while no gateway
could take the resend, and no longer does.

## Short stalls, far from everything

With 100 ms between all nodes, at the mean load, service resumes in 0.5 s and uploads took far longer.
There were two causes.

**Clients' windows.** A CUBIC client that timed out on a 23-byte request was left with a window of one
segment and a low threshold, and its uploads took up to 2.9 s for seconds afterwards. We echoed the
resend, which told it that the first copy was lost. A kernel would have acknowledged the first copy
before the second came. Now we echo the first, and the client undoes its timeout (RFC 3522). The price
is a sample as long as the stall: after 0.4 s, a timer of 400 ms for five exchanges.

**The backlog.** It crosses the gateway's link by 0.9 s, and is answered by 1.3 s. An upload that began
before the crash needs several more round trips of 200 ms; with no fault, the slowest take 0.7 to 1.0 s
under CUBIC and 0.4 to 0.6 s under BBR. More padding did not help, and was not kept.

| Longest wait at each crash, ms, at load averages of 15 to 70 | CUBIC clients | BBR clients |
|---|---|---|
| Before | 1,819, 1,828, 1,907, 2,036, 2,212, 2,936 | 1,199, 1,250, 1,582 |
| The first copy is echoed | 1,775, 1,951, 2,099 | |
| Also padding from backups to gateways | 1,834, 1,987 | 1,322, 1,353, 1,438 |
| Also the gateway's padding from 60 ms of silence | 1,852, 1,869, 1,895 | 1,252, 1,381, 1,497 |

So the echo does not shorten the worst wait. It thins out the later ones: of the 14 longest in each of
three runs, 7 had begun over a second after the crash, and with it at most one. But in one of the padded
runs three of the five longest had, so some clients still lose their windows. We infer that their requests
were committed by the old primary, so that the new one acknowledges them with an echo of zero.

## A lost SYN-ACK made the client's timer three seconds

`test_a_crash_during_loss_recovery`, with 5% loss each way, once paused a client for 17.4 s against its limit of
15. My first guess was bad luck, six losses in a row, which the arithmetic put at one run in a thousand. That
run kept no packets, so I repeated it 240 times with a capture. The slowest idle client had waited 4.8 s for only
two losses: its timer stood at 1.5 s on a path of 10 ms.

Its first SYN-ACK had been lost. Our timer and the client's both ran a second, ours fired first, and our repeat
echoed the first SYN's timestamp. So the client's first round trip measured 1 s and its timer became 3 s, which an
idle connection takes long to wear down. Three losses at 2.5 s are 17.5 s. That fits, though it cannot be shown
for the run that failed.

The SYN-ACK is now repeated 0.2 s later than before, and echoes the latest SYN. Neither helps alone: the client's
own SYN must come first, and it must be the one that is echoed. Echoing zero would also cover a second SYN that is
lost, but only Linux and lwIP could be tried with it.

| Worst pause of a run; 240 runs each, on a busy machine | Before | After |
|---|---|---|
| Median | 683 ms | 457 ms |
| Runs over 1.5 s | 46 | 6 |
| Worst | 4,839 ms | 2,855 ms |

That build kept the timestamp in a new field, which put an idle connection just over its tested 3 KiB. It now
goes where RFC 7323 has it, in TS.Recent: 120 more runs had a median of 456 ms and one over 1.5 s, at 3,942 ms.
