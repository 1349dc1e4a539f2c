# A key's rotation ended `prefill`, and blinded `status --watch`

Status: fixed

**Found by** a model tester. After `keygen --retire` and a reload, a running `status --watch` called a protected group down, and a running `prefill` failed.

**Cause.** `Cluster` read the key file once. `roll`, `init` and `restart` could meet the same.

**Fix.** It reads the file for each dial, and uses the first keys if the file cannot be read.

**Test.** `test_operations_overlap.py::test_a_watch_outlives_the_key`.
