# `exec`, `drain` and `roll` went by a file that lagged behind a move

Status: fixed

**Found by** a model tester.

**How it showed.** When a moved replica became the primary, a running `exec` found none, and its command was ended. `drain` marked the replaced process, and then cleared a second replica. `drain` and `roll` cleared a machine onto which a replica had moved.

**Cause.** They took the replicas' places from the file. `drain` and `roll` followed the seats only after they had chosen and marked.

**Fix.** `drain` and `roll` follow all seats first, and `drain` reads its mark back. `exec` follows the seats whenever a link is down or no primary answers, from the file's places or from the last that it knew.

**Test.** `test_commands_follow_a_replica_that_their_file_has_elsewhere` in `tests/cluster/test_move.py`.

**Cost.** `drain` and `roll` ask every replica once, which takes a second if one is down.
