# `trust` said that nothing was lost, after a replaced disk had vouched for the others

Status: fixed

**Found by** a model tester.

**How it showed.** c was replaced. b and the new c confirmed a write, and both disks were lost. The operator listed the old c again and ran `trust`, which seated it. The group resumed without the write, with no new history and no restart of the server.
`move --dead` to that machine did the same.

**Cause.** A log that is not damaged was a whole witness, though another holder had made promises in its seat.

**Fix.** A replica stores which seat it last held, and that seat's count of moves. One more move may have carried its own disk. After two, or in another seat, it marks its log incomplete, as after damage.
Withdrawn moves do not count. `trust` no longer says that nothing was lost after it has moved a seat.

The count of holders in one place cannot serve, since each boot raises it, and two quick power losses would then make all three logs incomplete. A disk that returns to its own place is an old disk, which the restart rule covers.

**Tests.** `ALogDoesNotSpeakForATenureThatItMissed` and `NorForAnotherSeat` in `tests/replica/seating_test.cc`, `test_a_replaced_disk_vouches_for_nothing_when_it_is_seated_again` in `tests/cluster/test_seats.py`, and `RETURN` in `models/seats.pml`.

**Cost.** Such a replica needs a whole peer, as an empty one does.
