# `restart` passed while the gateways had the old `ports`

Status: fixed

**Found by** a model tester.

**How it showed.** The operator moved the server to another port, changed `ports`, and ran `restart`. It exited with 0, and every client was refused.

**Cause.** `restart` has the replicas reread their file, but not the gateways, which enforce `ports`. It then asked only whether the server listened.

**Fix.** It ends with the verdict of `status`. If the gateways let nobody through, it says so and exits with 1. For any other reason that the group is down, it waits.

**Options that lost.** Having the gateways reread their file would apply changes to other groups that the operator had not asked for yet.
Failing when no gateway runs would break a restart in a planned stop, which is no fault of the restart. That gives a warning.

**Test.** `test_restart_fails_while_the_gateways_have_the_old_ports` in `tests/cluster/test_gateway.py`.

**Cost.** One more survey, which waits for any node that is silent.
