# Two live replicas do not serve if one restarted while a gateway is down

Status: open

**Found by** the project's own earlier tests.

**Cause.** The replica needs both peers, or one and every gateway. In general that is right: it and the absent peer
may have committed writes that only the absent gateway passed, and it may have an old disk.

**Tried.** Nothing was built. Two common cases could be proved safe: a clean stop that leaves a note with a peer, and
a process that died on a machine that did not, which could keep its position in `/run`. A model's review, on paper,
found the note unsafe if both peers get it, or after a `trust` that its holder never heard of.

**Test.** `test_two_replicas_serve_after_one_restarts_with_a_gateway_down` in `tests/cluster/test_known_issues.py`, an
expected failure.
