# Under overload, a read times out while its input waits for a turn

Status: open

**Found by** a model tester. With no fault, a server whose threads `poll` for 2 s reset about 175 of 300 clients, though each had sent its request of 20 ms at once. 0.5.0 does the same. Cheap requests, and the bare server, pass.

**Cause,** from reading. `Turns` hides a costly connection's input for a whole rotation, and the deadlines of its readers fire meanwhile.

**To try.** Reveal what a thread waits for before its wait times out.

**Test.** `test_known_wrong_answers.py::test_no_read_times_out_while_its_input_waits_for_a_turn`, an expected failure.
