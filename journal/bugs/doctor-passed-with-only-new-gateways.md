# `doctor` passed a group whose gateways had all yet to start

Status: fixed

**Found by** a model tester.

**How it showed.** With a file that listed only new gateways, none of which ran, `doctor` warned and exited with 0. Nobody was served.

**Cause.** An exception, meant for checking a file before it is used. It could apply only once no gateway reached the primary, so the group was always down then.

**Fix.** The exception is gone, and with it the replicas' list of gateway names in their status, which nothing else read.

**Test.** `test_doctor_passes_only_while_a_client_would_be_served` expected 0 there, and now expects 3.

**Cost.** None.
