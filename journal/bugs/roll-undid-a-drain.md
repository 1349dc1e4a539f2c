# `roll` undid the operator's `drain`

Status: fixed

**Found by** a model tester.

**How it showed.** A drained replica was no longer drained after a `roll`, even a failed one.

**Cause.** Both commands set and cleared one mark.

**Fix.** The mark says whose it is, and `roll` clears only its own. A replica of 0.5.0 cannot tell, so there `roll` leaves any mark that it finds. It says so if a replica stays drained.

**Test.** `test_a_roll_leaves_the_operators_drain_as_it_is` in `tests/cluster/test_operations_overlap.py`.

**Cost.** A replica of 0.5.0 cannot tell the two marks apart. So if its roll is interrupted and repeated, it stays drained, and the command says so.
