# Testing the network and restart fixes

**Problem.** Eight fixes had been tested only by their authors. An independent model tester read each for ways to lose confirmed data, answer wrongly or
end a healthy client, and tried the likeliest, at f6b1f68 and later.

## What it found

| Fault | How it showed | Outcome |
|---|---|---|
| A backup noted a connection's end before it had seen the last output | After a failover, a late packet was read on the next connection in 15 of 20 tries | [Fixed](bugs/new-primary-began-just-short-of-the-last-end.md) |
| Any interface whose name began with `us-` was taken for the gateway's own | A gateway that served its clients gave them up, and `status` said "down" | [Fixed](bugs/interface-called-us-east-was-taken-for-ours.md) |
| The kill after deadly cuts does not count shared memory | A bystander died, and then the whole server | [Fixed](bugs/kill-after-deadly-cuts-overlooks-shared-memory.md) |
| A damaged log that was taken up again forgot that its floor was borrowed | By reading | The log's new format had already mended it |
| SIGHUPs that are pending together merge | Of 12 `reread` commands, four at a time, 5 got no verdict and failed | Left. systemd runs one at a time, and none succeeded wrongly |

The first shows that memory which is a little stale can be worse than none.

## What held

| Fix | Tried | Result |
|---|---|---|
| [Borrowed floors](bugs/two-bad-logs-went-on-once-they-had-seen-the-third.md) | 9,000 random stories in the log's rig, after a write that only the three disks knew of. Each had up to 27 steps: wipes, damage, clean stops, crashes, visits over paths that drop entries, restarts of the gateway. In a third, one disk was put back, and the other two were spared | None went on without the write. 690 waited, and said why. None waited if one log and the gateway were spared |
| | 3,000 such stories with the fix taken out | 87 lost the write, so they can tell |
| | The first report's steps, in a lab | A stall, and then the write |
| [Forwarding](bugs/forwarding-off-on-one-interface.md) | Clients on a bridge and on a macvlan, with the port's own setting off; a routing rule beside an idle interface | Served, healthy, and a warning |
| [Reload's verdict](bugs/reload-succeeded-though-refused.md) | Ten bad files for each kind of node: empty, binary, nested 5,000 deep, six bad keys, the node renamed | All refused, and every node lived |
| [Timers](bugs/timers-took-quadratic-time.md) | 13 stories beside Linux 7.3: order, overruns, ignored and discarded signals, threads, forks | Ten alike. Linux drops the pending signal of a timer that is deleted, disarmed or set again. We keep it, as the code before the fix did too |
| [Late packets](bugs/late-packet-fitted-the-next-connection.md) | Linux's and lwIP's conversations, and 600 seeds of the simulator, after our fix | Passed |

## Only read

- **The check of echoes** judges a packet only if its gateway had not heard of the connection. Its clock stands still in an outage, leaps at most 10 s at a failover, and ignores the
  wall clock. So it costs a resend only after 70 silent minutes, as its account says.
- It cannot tell two connections apart whose initial numbers lie within 4 MiB. The acknowledgment then does, since the later one starts beyond the earlier one's end.
- **IP identifications** and **the urgent byte** showed no fault.
- An old disk beside an empty one, with the third away, still loses a write that no gateway knew of. The restart rule says that it assumes otherwise.
- With `ip_forward` on and every interface's own setting off, a gateway whose clients are all on its own host gives up too.

This kernel has no bonds, VLANs or VRFs. No Windows client was at hand, and systemd itself was not run.

## Where the tester was wrong

- The first test of the late packet failed for output that was never sent, and the second for numbers that could never fit. Only the third asked what the server read.
- Two of the first 3,000 stories seemed to hang. The group served, but the rig had cut no checkpoint that the damaged replica could use. They were then judged by clients' progress.
- Three probes of forwarding hung, because they took the gateway's default route away.

## A second reader, on the fix for late packets

Another independent model tester tried to break 178e9d5 in the rig of `tests/tcp`. It found that a server which is set back closes
[too early to be believed](bugs/next-connection-began-inside-undone-output.md), and that is fixed.

40,000 random connections were reset with up to 300 KB written and unacknowledged, a third of them after the server's FIN, and the backup's server lagged at random. Up to 3 s later the port was used again.

| In between | The next began within 4 MiB before the true end |
|---|---|
| Nothing | 0 of 8,098 |
| A failover, after which the old primary follows, or is restored | 0 of 7,877, and 0 of 8,099 |
| A failover and back | 0 of 7,983 |
| Both stacks restored from a later checkpoint, as after a restart of all three | 12 of 7,943. Chance alone gives 8, since the ends are not stored |

| The check of echoes, for a healthy client | Result |
|---|---|
| Three silent hours in a group without traffic, a failover, and a gateway that has not heard of it | Accepted, against the tester's guess: the clock moves only with traffic |
| The same in a busy group | Dropped once, and accepted when resent with the gateway's next horizon. That a dropped batch is answered with one was only read |
| Three days without a leader, two restores, and a packet that a new gateway held | Accepted |

The last two are now `Held.HoursOfSilenceCostOneResendOnlyAtAGatewayThatHasNotHeardOfIt` and `Held.DaysWithoutALeaderAgeNoEcho`.
