# A machine that was replaced under 0.6.0 can take its seat back

Status: open

**Found by** a model tester.

**How it showed.** A group ran 0.7.0, and c's machine died. The rest went back to 0.6.0, replaced c, and rolled forward again. When the dead machine booted, it took the seat from
the live replica, and reloading every node did not mend that. This happened in both runs in which c had been moved under 0.7.0 before, and in one of two in which it had not. No confirmed write was lost.

**Cause.** 0.6.0 drops the seats from the log's note, so the group counts moves and tenures from zero again. The dead machine's disk still has the earlier count, which passes for the later one.
With equal counts, the random holder ids probably decide.

**Test.** None yet.
