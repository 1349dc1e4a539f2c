# `init` was quadratic in a file's attributes, and gave up on peers that were still copying

Status: fixed

**Found by.** The project's own notes. An independent model tester found the cause.

**How it showed.** 32,000 attributes took 1 s at 100 to a file, and 14 to 19 s at 4,000 to a file. The second
fault was found by reading: `--timeout` limited the whole copy to the other replicas.

**Cause.** Each attribute decoded and rewrote all of its file's.

**Fix.** The import and images store them in one call: 0.6 and 0.7 s for those two trees. The timeout starts
afresh whenever a replica has fetched more than before.

**Test.** `ImportExport.ACloneStoresAFilesAttributesAtOnce`, and
`tests/cluster/test_operations_overlap.py::test_init_waits_for_as_long_as_the_copies_advance`, which is marked
slow.

**Cost.** None.
