# A kernel that was short of memory or threads failed the log

Status: fixed

**Found by** an independent model tester, by reading. It was reproduced with a stand-in for `io_uring_submit`.

**How it shows.** The replica stops with "cannot start a write to the log", or reports that its disk has failed.

**Cause.** Every error from io_uring was final. But EAGAIN, EBUSY, EINTR and a submission's ENOMEM mean that nothing was
done, and ECANCELED that the kernel could make no thread for the request.

**Fix.** The writer tries again every millisecond, from the main loop, which goes on meanwhile. After 5 s without progress
the error is reported as before. An error of the disk is never tried again, since a second sync may claim success.

| Lost | Why |
|---|---|
| Try again at once, in a loop | The loop that sends beats would spin for as long as the shortage lasts |
| Try for ever | A limit on tasks that is set too low would look like a stuck disk, with no word of why |

**Tests.** `StoreTest.TriesAgainWhenTheKernelIsShortOfSomething`, `ASecondWriteThatWasRefusedFollowsTheFirst`,
`ADamagedLogIsCopiedThoughTheKernelRefusesAWrite`, and `Store.ARefusalThatLastsIsAFailure`.

**Cost.** None.
