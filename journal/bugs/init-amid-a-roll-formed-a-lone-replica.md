# `init` amid a roll formed a group that only one replica could run

Status: fixed

**Found by** a model tester. The first replica had 0.6.0, and the others 0.5.0. The group served, but a crash stalled it, and `roll` could spare neither old replica.

**Cause.** A group is formed on its first replica's runtime, and nobody asked the peers.

**Fix.** `init` refuses while a peer has an earlier release than the first replica.

**Test.** `test_rolling.py::test_init_refuses_a_runtime_that_a_peer_cannot_run`.
