# `check` passes a server that admits only its own host

Status: open

**Found by** a model tester.

**How it shows.** Redis in protected mode passes, and then turns every real client away.

**Cause.** The check's clients come from 127.0.0.1.

**Why it is left.** Any other address is a guess too. A server that lists its clients' networks would fail for an address outside them.
And diod asks for each client's name, so a check would query the host's name server, and fail without one. The operator would have to give an address, which is a new option.

**Test.** `test_a_server_that_admits_only_its_own_host_fails` in `tests/cluster/test_check.py`, an expected failure.
