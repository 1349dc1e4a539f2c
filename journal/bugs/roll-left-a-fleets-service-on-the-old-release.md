# `roll` left a fleet's service on the old release

Status: fixed

**Found by** a model tester, who upgraded a fleet by the manual, under the packaged units.

**How it showed.** After a roll of every machine, each `understudy-machine@` still ran the replaced program. On a machine without replicas, `roll` failed.

**Cause.** `roll` knew only replicas and gateways.

**Fix.** It restarts the machine's service with them. A far copy's mirror is in no configuration file, so the manual asks the operator to restart it.

**Test.** `test_a_roll_restarts_a_fleets_service_even_where_it_has_no_replica`.

**Cost.** None.
