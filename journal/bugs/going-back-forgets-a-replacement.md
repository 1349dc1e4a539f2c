# A machine that was replaced under 0.6.0 can take its seat back

Status: fixed

**Found by** a model tester.

**How it showed.** A group ran 0.7.0, and c's machine died. The rest went back to 0.6.0, replaced c, and rolled forward again. When the dead machine booted, it took the seat from
the live replica, and reloading every node did not mend that. This happened in both runs in which c had been moved under 0.7.0 before, and in one of two in which it had not. No confirmed write was lost.

**Cause.** 0.6.0 drops the seats from the log's note, so the group counts moves and tenures from zero again. The dead machine's disk still has the earlier count, which passes for the later one.
With equal counts, the random holder ids probably decide.

**Fix.** The log's epoch survives a return to 0.6.0, so it dates the counts. A replica that starts with no stored seats notes its epoch, and all pass the latest on. A replica whose log is older is not believed, and forgets its seats.
A roll restarts the primary, so its end always brings a later epoch than the dead machine's.

**Other options.** Starting the counts from the epoch would let the file of whichever replica was upgraded last overrule the others' moves. Ignoring every caller that is not the holder would keep a newcomer from telling a replica that missed its move.

**Tests.** `CountsFromBeforeAReturnToAnEarlierReleaseAreVoid` in `tests/replica/seating_test.cc`, and `test_a_replacement_under_an_earlier_release_outlasts_the_next_upgrade` in `tests/cluster/test_seats.py`.
