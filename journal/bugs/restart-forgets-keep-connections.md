# A replica that restarts just after `trust --keep-connections` resets the connections
Status: open

**Found by** the simulator, in `seats 20823` of 52a983dc. It has not been shown on real processes.

**How it shows.** The operator runs `trust --keep-connections`. A replica restarts before the group has served again, and is then elected. It restarts the server and so resets every connection, as a plain `trust` would.
In that seed nothing had failed: the replica started again by itself, because a move had left its hold on its seat in question. No stored data is lost, and no answer is wrong.

**Cause.** `Leadership` keeps the option only in memory. A primary that finds no entry of the new age in its log, and knows of no such wish, does the safe thing.

**A wrong guess.** The seed fails as a window that shrinks, which looked like a fault in TCP's takeover. That segment is only the first sign of the abort.

**A fix to try.** Store the age in the replica's note, with the lineage.

**Test.** `simulate trust` fails in each seed that has the restart, 10 of the first 20, and in none without. `simulation_kept_connections` is the expected failure.
