# Another user could share a port, `ppoll` missed a signal, and a reopened pipe shared its flags

Status: fixed

**Found by** an independent model tester, who compared calls with Linux.

| How it showed | Cause | Fix |
|---|---|---|
| Another user's process bound root's port with `SO_REUSEPORT`, and would have got half its clients | Only the option was compared | Both sockets must have been made by one user |
| `ppoll` with no wait returned 0, and left pending a signal that its mask let in | The timeout was checked first; `select` did the same | A pending signal comes first |
| `/dev/fd/N` of a pipe ignored `O_NONBLOCK` | It returned the same open file | It makes a new end |

**Tests.** `Edges.OnlyOneUserMayShareAPort`, `Edges.APollThatDoesNotWaitStillTakesASignal` and `Edges.APipeThatIsOpenedAgainHasItsOwnFlags` in
`tests/syscalls/edges_test.cc`, which run on Linux too.

**Cost.** The runtime version and the state format change.
