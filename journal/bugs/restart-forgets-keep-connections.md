# A replica that restarted just after `trust --keep-connections` reset the connections
Status: fixed

**Found by** the simulator, in `seats 20823` of 52a983dc. It has not been shown on real processes.

**How it showed.** The operator runs `trust --keep-connections`. A replica restarts before the group has served again, and is then elected. It restarted the server and so reset every connection, as a plain `trust` would.
In that seed nothing had failed: the replica started again by itself, because a move had left its hold on its seat in question. No stored data was lost, and no answer was wrong.

**Cause.** `Leadership` kept the option only in memory. A primary that finds no entry of the new age in its log, and knows of no such wish, does the safe thing.

**A wrong guess.** The seed fails as a window that shrinks, which looked like a fault in TCP's takeover. That segment is only the first sign of the abort.

**Fix.** The replica's note stores the age that the command began, in the same write as that age's promise. It holds for that age alone, so a replica that misses a later, plain `trust` still resets the connections.

**Test.** `simulate trust`, which failed in each seed that has the restart, 10 of the first 20. The gate runs 50 seeds.

**Cost.** A few bytes in each note. A replica of 0.7.0 skips them.
