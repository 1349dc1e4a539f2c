# Timing the stages of a request

**Problem.** 0.2.0 had no histogram. Its pauses of 2-4 s at the hot load, and two failovers that
came with them, had no recorded cause. Finding where 2.7 ms went took a throwaway build with
timestamps.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Timestamps in each entry and message | Exact, but every layer carries them, and they cross clocks |
| A row of timestamps for each entry, on each node | Exact. But a row is finished only when every stage is, and the primary's own disk may end after the reply has left. A backup that is far behind needs a row for each entry |
| **Watch the indexes that exist already** | Each stage is two numbers, how far work has entered and left. The timer notes when the first moves, and adds a sample when the second passes it |

So stages may overlap, and the data path has no hooks: one call at the end of each turn. When
entries began to run before their commit, one line changed.

It has three costs. A stage that begins and ends within one turn counts as zero. A sample is what
entered in one turn, not a request. And the gateway's two queues are taken for one, which keeps the
mean but hides up to 50 ms of overtaking.

**CPU.** With the functions that feed it, it took 0.6% of the primary's main thread at the mean load,
1.0% of a backup's and 0.6% of the relay's. Under Redis's peak it took 0.1%, 0.7% and 0.1%. That is one
profile each, of 1,100 to 2,800 samples a thread, at 5fc8398.

## Naming a cause

One stall makes many stages long: a stalled disk also holds up the commit, the digest and then the
intake. The longest stage is therefore often an effect. Stages are listed with causes first, and the
first that waited at least half as long as the longest is blamed. A late loop comes before all, since
it ages everything. What the stages cannot show (a checkpoint, a silent peer, no primary) is asked
for only while something has waited 50 ms, so it costs nothing otherwise.

Pauses that fall into the 5 s between two lines are merged, with all their causes. Dropping them
would have brought back "cause unknown" for exactly the bursts that matter.

## What went wrong

- A backlog that drained unevenly crossed 100 ms several times, and was logged again 5 s later with
  the first line's figures. A pause now ends only once every wait is under 50 ms.
- A pause was reported when it ended, or when one wait reached a second. So a disk that steadily took
  200 ms could go unreported for ever, which the cluster test found. Now a second of long waits is enough.
- On separate machines, gateways logged pauses of 100-180 ms in `settle` while the primary logged
  none. So the time went between the two, which no stage of either covers. A bare UDP
  echo on that path stalled for 56-81 ms in two of the six runs with a pause of over 100 ms. We
  did not find the rest.
- The time from the gateway's receipt of a reply to its TUN write is not timed.

`tests/cluster/test_stages.py` stalls a server, a backup and a disk, and reads the logs.
