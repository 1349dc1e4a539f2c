# A fleet's gateway waited for its disk

Status: fixed

**Found by** a model tester.

**How it showed.** A gateway's disk was stuck while a file was applied. From then on `/health` answered 503, and `status` could not reach the gateway. It still carried clients whose route stayed, but a health check takes that route away. 0.7.0 stored nothing, and answered.

**Cause.** `Finder` wrote and synced the applied file on the loop on which `/health` depends, and which answers commands and the other gateways. Each `apply` had all gateways do so at once.

**Fix.** Another thread writes it. Until that ends, the gateway says that it has yet to store the file. `apply` waits for that for 4 s, and then warns. A restore does not go on without it.

**Test.** `test_a_gateway_answers_while_its_disk_is_stuck` in `tests/cluster/test_machines.py`.

**Cost.** None.
