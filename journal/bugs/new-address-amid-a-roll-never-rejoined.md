# Amid a roll, a replica at a new address never rejoined

Status: fixed

**Found by** a model tester, with one replica of 0.7.0 beside two of 0.6.0.

**How it showed.** It said for good that the group did not list it, though every file did. One crash then stalled the group.

**Cause.** A replica moved its own seat only if the seat named it, and older peers register nobody. It knew a peer's release only from a link, and without a seat it had none.

**Fix.** A roll call shows an older release too. Beside one, an edit of a replica's own entry takes effect at once, as edits of the others did. Such a peer also counts as agreeing when a whole group is renumbered.

**Test.** `test_a_replica_takes_a_new_address_amid_a_roll` in `tests/cluster/test_seats.py`.

**Cost.** None.
