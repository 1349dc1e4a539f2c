# A fleet's gateway waits for its disk

Status: open

**Found by** a model tester.

**How it shows.** A gateway's disk was stuck while a file was applied. From then on `/health` answered 503, and `status` could not reach the gateway. It still carried clients whose route stayed, but a health check takes that route away. 0.7.0 stored nothing, and answered.

**Cause.** `Finder::store` writes and syncs the applied file on the loop on which `/health` depends, and which answers commands and the other gateways. Each `apply` has all gateways do so at once.

**Test.** `test_a_gateway_answers_while_its_disk_is_stuck` in `tests/cluster/test_known_issues_fleets.py`, an expected failure.
