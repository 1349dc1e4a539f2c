# A replaced machine that booted again took over its successor's links

Status: fixed

**Found by** an independent model tester.

**How it showed.** The spare had the old machine's names. With both up, the links changed hands ten times a second, and
clients paused for up to 24 s. By reading, the old disk also counted towards commits.

**Cause.** A caller was known by its name alone, and a new link replaces the one that is up.

**Fix.** A node greets as "NAME at ADDRESS", from its own file, which keeps the greeting's layout. A replica refuses a
caller that its file lists elsewhere. A gateway can move without a restart, so it gives every address that it has had.

The packets' source address would not do, on a machine with several. Refusing only while the right caller is linked
would end the flapping too, but an old gateway could then testify in its successor's place, with an old stamp.

**Tests.** `tests/cluster/test_replaced_machines.py`.

**Cost.** A node that is restarted at a new address is refused until the replicas have the new file.
