# A slow sweep fails exports and views for minutes

Status: open

**Found by** a model tester, with 30 workers that shared 30 GiB which nobody had touched.

**How it shows.** With no fault, `export` gave up after 120 s with "b is writing a checkpoint", and views gave EIO, in three runs of three. `status` exited with 0. A rebuild waited 337 s in place of 5.
It takes a large or sparse server, and a backup that holds the last agreed checkpoint.

**Cause,** from reading. `Checkpointer::admits_request` keeps that checkpoint until the sweep has ended. The sweep takes 3% of the server's time, and a request that waits does not hurry it.
`add_piece` charges 22 microseconds for each untouched 2 MiB, in each process. By the same constants, 24 GiB that are in use also take over 120 s.

**To try.** Nothing was built. The request could go to the other backup. Or the leader could hurry the sweep, which needs a word in the log, since all copies must keep one pace.
Empty ranges cannot simply be charged less, because hosts differ in which pages of zeros they have to read.

**How to avoid it.** Ask another replica, with `export --from`. That has not been tried.

**Test.** `Sweep.TakesLittleTimeOverMemoryThatNobodyHasTouched`, an expected failure. It shows the slow sweep. The failed export takes minutes to show, and has no test.
