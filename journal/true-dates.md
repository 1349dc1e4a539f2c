# True dates, and a restart for NFS

**Problem.** 0.6.0 [held every server's time of day](outages-and-the-clocks.md) through an outage. Model testers then found what that costs. Dates were late for 100 times as long as the outage,
which is up to 7.5 hours, and servers stored them. [SMB clients saw an open file's time go back](bugs/samba-tells-an-open-files-late-time.md). And beyond 270 s,
[NFS's locks still went to a rival](bugs/long-outage-ends-leases.md).

No clock cures both. The first reading after an outage must be near the last one to spare a lease, and far from it to be true. The same call serves both ends.

## Which default

An ended lease is reported to its client, and a bare server ends it after a cut in the network too. A late date is silent, and gets stored. So the date is true by default.

An earlier trial ran Ganesha with its default lease and a scripted client, once or twice for each cell, on a busy machine:

| Outage | Held, as in 0.6.0 | True date alone | True date, and a restart |
|---|---|---|---|
| Power, 65 s | The lock is kept, and the date is 59 s late | A rival gets the lock | The lock is reclaimed |
| Power, 400 s | A rival gets the lock | Not run | The lock is reclaimed |

That trial proposed to delete the hold altogether. But a restart ends every connection, and new opens then waited 93 s for the grace period. NFS's clients see no date but files', which stay true under a hold.
So for NFS the hold costs nothing, and it stays for outages of up to 270 s. The restart takes over from there.

| How to know NFS | Against |
|---|---|
| The recipe sets it | Groups that exist would lose their locks by upgrading |
| `ports` has 2049 | So does `"all"` |
| The server's name | There are several servers, and wrappers |
| **It listens on 2049** | A new primary knows that only after its replay. So missed time is hidden until then, from every server |

## The restart

| Question | Choice, and why |
|---|---|
| Kill or stop? | The trial logged a `Start`, which kills. That is three lines, but a Redis with this setting would lose what it had not saved. So the server gets its stop signal, with the clock still held, and is killed only after `stop_timeout` |
| When? | Not when the limit passes, but once a client is heard again. A server that starts without a gateway spends its grace period on nobody |
| With no client connected? | Nothing is held, and nothing restarts. A planned stop is such a case |
| Two outages of 200 s? | Neither is over the limit, but the hold has no room for the second, and 0.6.0 leapt over 130 s. Now a hold that would overflow by 2 s restarts the server too. The same goes for the wait for a client that has backed off |
| A failover amid the stop? | No new message. The successor finds the same lag between the machines' time and the log's, and decides alike |
| A runtime that waits? | The restart does not move to it, since an operator may still want to go back |

All of it is the primary's doing, through entries that 0.5.0 knew, so it needs no new runtime. Amid a roll, the primary's release decides.

## Samba's lease breaks

smbd has two timers for a break, both by the time of day. The client's TCP has six times `tcpi_rto` to acknowledge it, which smbd learns from `SIOCOUTQ`. Otherwise the session ends, with its locks and cached writes.
And the client has 35 s to answer, or else the rival is let in.

| Option for the first timer | Against |
|---|---|
| Report a longer `tcpi_rto` | smbd takes at most 1 s, as its source shows |
| Leave output from before an outage out of `SIOCOUTQ` | It is a lie, and some servers take that count for proof of delivery. It would also need the new runtime |
| Hold the date until clients have been heard, and then leap | The requests that queued through the outage get a late date. A key that one of them sets expires at the leap |
| Only let monotonic time stand | It does, but any request wakes smbd, which looks at its timers first |
| **Give the server no round until its output is acknowledged** | Chosen. It sees no input and no timer meanwhile. After an outage of 2 s or more this costs a round trip, or a second if a client has died |

Sixteen pairs of scripted clients, 20 ms away, took turns at leases through one fault. Each holder wrote before it answered a break, and each rival read that.
In the harder trial, the server's last output was also lost, and each holder sent a request during the outage. These are single runs, on a busy machine.

| Version | Outage | Sessions ended, of 32 |
|---|---|---|
| No wait | Freeze, power or gateway, 10 s | 1, 0 and 0. In the harder trial 0, 2 and 0 |
| No new round | The same three, 28 to 33 s | None. In the harder trial 0, 3 and 0, and 1 after a freeze of 45 s |
| **No new round, and the last one is ended** | The same three, 28 to 30 s; freeze and power, 12 s | None, in the harder trial. No read was stale |

**Two wrong guesses.** We took it that input needs a new round, and the easier trial and our first test both agreed. But that test also passed without the fix, since the client's TCP would not send its second request before
the first was acknowledged. Once mended, it failed with the fix too: a round's leftover time serves input in later entries. So an `Outage` now ends the round. Before that, we had blamed a lost session on a round that was logged before
a freeze and ran after it. The wait covers that as well, but we never saw it happen.

Ending the round takes the new runtime. Under that of 0.6.0 only the timers wait, so a holder with a request of its own in the queue can still lose its session after 6 s. Keeping the input out of the log instead cannot work:
after a stall a connection sends nothing until its input has been committed. A round of one nanosecond would still reveal one connection's input, and could make that runtime divide by zero.

The copies of Samba's source that we read give the second timer 30 s. Debian's 4.17 bore a freeze of 33 s. After one of 36 it refused an answer as too late, and after 30 s without power and the restart, one rival read stale bytes. No true clock can spare that timer, so since 0.8.0 [Samba's date is late for a short while](bugs/long-outage-lets-an-smb-rival-in.md).

## With Linux's own clients

Two emulated guests ran Debian's Linux 6.1. One wrote under a lock, which the other asked for three times a second, and both kept opening and writing one more file. All replicas then lost power. One run each, on a busy machine:

| Mount | Outage | The server | The holder's longest wait | Connections |
|---|---|---|---|---|
| NFS 4.1 | 100 s | Ran on, with its clock 102 s late | 104 s | Linux dialled again by itself |
| NFS 4.2, with `restart_after_outage = "60s"` | 75 s | Was restarted | 77 s | New |
| NFS 4.0 | 275 s, the gateway too | Was restarted | 277 s | New |
| SMB 3.1.1, signed | 30 s | Ran on | 31 s | Kept |

In each the rival never got the lock, no call failed, the holder's file was right, and a new file had the true date. We did not check whether a lease break was under way in the last.

## What 0.6.0 leaves behind

A hold that clients have seen cannot be dropped, since [leases rest on it](outages-and-the-clocks.md#leaps-that-we-overlooked). It drains at 1%, and later outages add nothing to it.

The runtime no longer [recognises a stamp as the thread's last reading](bugs/copy-was-dated-now.md). So a Samba that moved to the new runtime with an inherited hold would date its saves late.
Dropping the hold at that restart would end stored leases early. Keeping the matching would keep a guess for the sake of a few hours. We chose to let a plain `restart` keep the old runtime until the clock is within 2 s.
`restart --set-clock` moves at once. That option therefore stays, and does nothing where no clock is late.

## Two rules that became simple

Now that standing makes no date late, monotonic time also stands for [a client that dials for each request](bugs/some-waits-still-count-against-clients.md) while no gateway runs.

A long computation and a wait for a turn still count against clients. `status` names the longest of each. Stamping each connection as it lines up would enlarge the hottest record of a round,
so the runtime follows only the last of each line to its head.
