# A growing host file still gave ESTALE now and then

Status: fixed

**Found by** an independent model tester, once, on an overloaded machine. 24 more runs of [the same case](file-calls-differed-from-linux.md) passed.

**How it showed.** The server opened a host file of 8 MiB to which the host kept appending, and got ESTALE.

**Cause.** Eight pieces are asked for at once, and several threads answer. When one showed a change, the fetch began again, but the other seven questions stayed open, and the new
try took their answers for its own. A late one had seen a shorter file than the new first piece. That is no growth, so the last try failed.

**Fix.** A try that begins cancels the open questions for that file's pieces. More tries would not have done, since each leaves late answers of its own.

**Test.** `tests/cluster/test_growing_host_files.py`. A first version only appended to many files, and passed 10 runs of 10 without the fix. With answers delayed at random it fails in 4 of 4.

**Cost.** A look through the open questions for each file that is fetched.
