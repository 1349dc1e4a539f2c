# A gateway's refused reload closed `/health`

Status: fixed

**Found by** an independent model tester.

**How it showed.** A reload named a metrics address that could not be used. The gateway said that it carried on, but
its old port was gone, so keepalived would have withdrawn it.

**Cause.** The old port was closed before the new one was tried.

**Fix.** It is opened again if the new one fails. Opening the new one first would refuse a move from loopback to all
addresses on the same port.

**Test.** `test_a_gateway_keeps_its_metrics_port_if_the_new_one_is_refused` in `tests/cluster/test_foreign_disks.py`,
which fails on 0.3.0.

**Cost.** None.
