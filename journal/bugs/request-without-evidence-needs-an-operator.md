# A request that ends all replicas without evidence stalls the group

Status: open

**Found by** a model tester, as a part of [an older bug](request-that-kills-whole-replicas.md). 0.5.0 has it too.

**How it shows.** Under a memory limit that the replicas cannot read, one request ends them in every replay. Nothing is lost. The operator has to raise the limit, or repeat `restart --force` until it finds a primary.

**Cause.** Nothing that a replica sees tells this from crashes that have another cause.

**What failed.** 068f8d6f killed the process after seven such ends, and so [killed innocent ones](crashes-got-an-innocent-request-killed.md). Any rule would, since outside crashes can give the same history.

**Tests.** In `test_deaths_memory.py`, `test_a_request_that_ends_whole_replicas_without_evidence_is_got_past` is an expected failure. `test_a_forced_restart_gets_past_such_a_request` shows the way out. Both are marked `slow`, and so are in no stage.
