# One verdict on health

**Problem.** A review counted 17 ways for a primary to leave, with 60 constants, four memories against circling, and five ways
to say "do not choose me". They also chased faults that no move could cure. In a run of 128 groups, lost paths to gateways caused 2,041
hand-overs. A peer's disk counted as good in the instant after a slow write. A long lag counted against a primary, but not against a backup.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| One figure for each replica, the longest wait, as the review proposed | A fault that all share hides every other. With one host file hanging everywhere, no peer is three times better, so a stuck disk or a drain would move nothing |
| One limit for all causes: leave when the wait times its duration passes a price | It fits slow machines: 40 ms for 0.7 s, or 5 ms for 5 s. But the same price leaves after one stall of 170 ms, which a busy disk has often. The [old limits](hand-over.md) each came from such a failure |
| A wait for each cause, in order of gravity. The gravest in which two replicas differ threefold decides | Chosen. The comparison is antisymmetric, so two replicas cannot each prefer the other. It also ranks the backups. Draining, a busy gateway and placement are rows with a fixed penalty |

Each replica also publishes its worst of the last 700 ms, and a primary compares its present wait with that. This replaced a meter of each
backup's lead, and is what keeps a primary from leaving for a disk that is as slow.

## Wrong guesses

- **A slow machine needs remembering only under the cause that it left for.** Sluggish primaries then came back as cures for starved ones, and
  took turns for ever in 30 of 61 seeds. The delay is now remembered for both.
- **A clock that stands in a freeze replaces the rule for thawing.** The log's round trips are on the real clock, and on a backup take over a second to
  settle. A replica that had been frozen for 3 s handed back after 0.7 s. They are now ignored for 1.4 s after a freeze.
- **A long lag can count towards a machine's delay, in any role.** A backup that has just caught up would look starved. Since rounds keep the lag short under
  overload, it now counts only as far as the replica itself is held up.
