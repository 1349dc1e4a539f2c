# One machine's bad memory was reported as a server that is not deterministic

Status: fixed

**Found by** a model tester, who changed a byte in one backup's memory twice.

**How it showed.** `status` said that no two copies had agreed. Two had, and no note named the machine.

**Cause.** Any second divergence of one replica brought that message.

**Fix.** If neither peer has ever diverged, the note names the replica and asks for a test of its memory.

**Test.** `test_status_names_the_one_machine_that_keeps_differing`.

**Cost.** None.
