# A reload with reordered replicas stopped the service

Status: fixed

**Found by** a model tester.

**How it showed.** The two that had moved refused the file. The third and the gateway took it, and nobody was served.

**Cause.** Each node checked only its own place.

**Fix.** Every node refuses a file in which a replica that it knows has another place, or its group another name (`config/reload.cc`).

**Test.** `test_a_reload_that_is_refused_changes_nothing` in `tests/cluster/test_operations_overlap.py`.

**Cost.** Such a change takes a restart of the gateways too.
