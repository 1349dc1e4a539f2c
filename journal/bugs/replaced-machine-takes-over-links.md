# A replaced machine that boots again takes over its successor's links

Status: open

**Found by** an independent model tester.

**How it shows.** The spare has the old machine's names. With both up, the links change hands ten times a second, and
clients paused for up to 24 s. By reading, the old disk also counts towards commits.

**Cause.** A caller is known by its name alone, and a new link replaces the one that is up.

**Tried.** A draft has a node greet as "NAME at ADDRESS", which keeps the greeting's layout. It was never built. It
would refuse a gateway that moves before the replicas have the new file, so that order needs thought.

**Test.** `test_a_replaced_machine_that_boots_again_is_refused` in `tests/cluster/test_known_issues.py`, an expected
failure.
