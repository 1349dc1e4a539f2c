# Which misses of promise 4 are ours

**Problem.** The manual lists [cases that can miss 1.5 s](../docs/promises.md#where-promise-4-can-be-missed), and adds conditions to the promises. Each is either imposed on us, or a bug.

## Measurement

Commit 6fa491a3 makes the simulator crash the primary under one condition, as in `WAIT_MS=5000 DISK_MS=250 simulate loss 1 100 4`. Each row has 100 seeds.
A write takes 0.4 to 1.6 times the mean. Distances are round trips. Links resend as Linux did before 6.15. Times are in ms.

| Condition | First reply: median | p90 | Worst | A request 20 s later: median |
|---|--:|--:|--:|--:|
| None | 50 | 90 | 90 | 20 |
| A surviving disk takes 150 ms a write | 560 | 720 | 890 | 253 |
| 250 ms | 940 | 1,160 | 1,880 | 413 |
| 400 ms | 1,520 | 1,950 | 2,620 | 660 |
| 250 ms, only since 0.2 s and 1.3 MB ago | 970 | 1,450 | 2,440 | 397 |
| All nodes are 100 ms apart | 790 | 790 | 1,040 | 170 |
| A backup has been 100 ms away since 0.2 s and 2.6 MB ago | 550 | 910 | 1,270 | 87 |
| A backup is 100 ms away, at 3% loss | 880 | 1,950 | 4,800 | 150 |
| The same, just after 0.5 MB | 1,990 | 3,100 | 5,790 | 140 |

## The manual's cases

| Case | Whose | Why |
|---|---|---|
| The load saturates the machines | Imposed at full load; ours below it | At a share u of capacity, a pause p takes pu/(1-u) to work off: 0.3 s takes 2.7 s at 90%. But [waits with no fault](bugs/uploads-wait-when-disks-fall-behind.md) are a bug. Not run again |
| A slow disk | **Ours**, up to about 750 ms a write | Safety needs the write in progress and one more. We take nearly [four](bugs/crash-beside-a-laggard-misses-the-bound.md), and so can miss at a mean of 250 ms |
| All nodes are 100 ms apart | The clients', in part | A small request keeps the promise. An upload that needs [five more round trips](slow-commits.md) of 0.2 s cannot, after 0.8 s. Our takeover is six round trips of those 0.8 s, and nobody has shown that it needs so many |
| A backup's delay has just leapt | Imposed in kind, not shown in size | Two disks must hold the backlog before anything new is confirmed. The simulator kept the promise, at a twelfth of the hot load. The [audit's 1.7 s](audits.md) was not run again, and may owe something to our links' slow growth |
| A long and lossy path | **Ours** | It misses with no backlog, since a link is TCP and waits out each loss. The 100 KB/s are TCP's too, and not the path's. The cure is another transport |
| Heavy loss before Linux 6.15 | **Ours**, [for the same reason](lossy-paths.md) | `simulation_heavy_loss` shows it |
| A gateway fails just after a stall | The clients' | Only the client has the lost bytes, and without timestamps its timer stands at [6.5 s after a stall of 10](client-timers.md). The one way found to hasten it gives some clients an error. Not run again |

No small change was found for any of ours.

## The other conditions

These are judged by argument, from the accounts that they link to.

| Condition | Whose |
|---|---|
| Two disks keep what they synced, and nobody runs `trust` | Imposed. Waiting for three disks would let one crash stop the group |
| Only a running gateway can tell that two disks went back, within 5 s | [Imposed](bugs/two-old-disks-serve-until-the-gateway-returns.md): any bound fails some case, and none breaks promise 6 |
| The server does not exit, and is deterministic | Imposed by running it unchanged. [Instructions that escape](bugs/rdrand-in-generated-code.md) are bugs |
| Floods and over 65,536 closing connections may reset some | Imposed by bounded memory, but that SYN cookies would spare handshakes. Their lack is ours |
| An old primary's packet may come late; clocks run at like speeds | Imposed. Nothing recalls a packet, and only a clock ends a silent gateway's lease |
| Both other replicas are `ready` | Imposed for one that lacks the state. Ours for one that [only lags](bugs/crash-beside-a-laggard-misses-the-bound.md) |
| Routing leaves a dead gateway in 0.5 s | The clients': they resend at 0.6 s, and next at 1.4 |
| A restarted replica needs witnesses | [Imposed](bugs/restart-with-a-gateway-down-stalls.md), if disks may go back |
| Refusal needs a gateway, and begins after 1.5 s | Imposed: sooner would refuse during failovers that promise 4 allows. The further 0.3 to 1.8 s are our timers |
| A cut-off gateway refuses for a live group | [Imposed](bugs/lone-gateway-refuses-for-a-live-group.md) |
