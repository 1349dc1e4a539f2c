# A repair chose too small a machine, and Redis aborted

Status: fixed

**Found by** a model tester, in 0.7.0.

**How it showed.** Redis held 350 MiB on machines of 2 GiB. One died, and a spare of 512 MiB took its seat. The limit fell to 256 MiB, and Redis aborted at its next allocation. `move` did the same to a group that lists its replicas.

**Cause.** A machine made an offer if it had room for the server once, but the limit is half of the smallest machine. For a listed group, nothing looked at memory.

**Fix.** `memory_for_seat` says what a machine must have free: enough that the limit stays a quarter above the server's use, or does not fall. Offers and `move` both go by it.
Asking for twice the use and a margin in every case would have barred the repair of a nearly full server by a machine just like its others.

**Test.** `Capacity.AMachineMayNotLowerTheLimitToNearWhatTheServerUses` and `test_a_move_to_a_machine_that_would_starve_the_server_is_refused`.

**Cost.** A group stays unrepaired where only a small machine is free. One that is large enough for today's server may still lower the limit for tomorrow's. A seat that is moved by editing the file is not checked.
