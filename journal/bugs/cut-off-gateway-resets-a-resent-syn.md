# A gateway that is cut off resets a resent SYN

Status: open

**Found by** the project's own earlier tests.

**How it shows.** A SYN gets through one gateway, its answer is lost, and the resent SYN reaches another that hears no
replica. It is refused, while a majority serves. Under keepalived that gateway also keeps its clients.

**Cause.** A gateway cannot tell being cut off from a group without a majority, where promise 5 has it refuse.

**Tried.** Nothing yet. It could fail its health check, and ask the other gateways before it refuses.

**Test.** `test_a_gateway_that_is_cut_off_refuses_no_resent_syn` in `tests/cluster/test_known_issues.py`, an expected
failure.
