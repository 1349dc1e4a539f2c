# A far copy whose root's attributes were damaged was promoted, and did not serve

Status: fixed

**Found by** a model tester, who spoiled the block with the root folder's attributes.

**How it showed.** `promote --skip-damaged` first failed on that block, as in 0.7.0. It was then made to succeed, but the group stayed down, since its runtime kept dying in one entry.

**Cause.** The root's attributes hold the volume's own records, which the runtime reads at each start of the server. The promotion passed over the damage, and left it there.

**Fix.** The promotion drops those records, and says so. The next start records the data folders and the ways to them anew. The server's host name is lost, so the operator is told to set `host_name`. A folder that was closed for a move is open again.

**Test.** `test_a_round_whose_own_records_are_damaged_serves_once_it_is_promoted` in `tests/cluster/test_far_copy.py`, and `Rounds.GoingBackToOneNeedsNoHandleKey`.

**Cost.** None.
