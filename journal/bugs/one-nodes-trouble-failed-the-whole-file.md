# One full disk failed every `apply`, and one bad address kept a gateway from starting

Status: fixed

**Found by** a model tester.

**How it showed.** With one machine's disk full, `apply` exited with 1 though its file was in force, and `create` always failed. A group at an address of a gateway's own host was accepted, and that gateway never started again.

**Cause.** A failure to store counted as a veto, after a majority had stored the file. Gateways had no say beforehand, and refused a file as a whole.

**Fix.** Only the check can veto. Gateways take part in it, and leave out only the group that they cannot carry.

**Test.** `test_one_nodes_trouble_with_a_file_stays_its_own` in `tests/cluster/test_machines.py`.

**Cost.** None.
