# A timer's signal was lost, a periodic timer lost its phase, and `read` gave a false EFAULT

Status: fixed

**Found by** an independent model tester, who compared calls marked "full" with Linux.

| How it showed | Cause | Fix |
|---|---|---|
| A new timer's signal was lost while a deleted timer's was pending | Ids were reused at once, and pending signals merge by id | Ids count up in each process |
| A periodic timer set to a past absolute time counted from now | The delay was clamped to 1 ns | The past expiry is kept, and fires at once with its overruns |
| `read` failed if its length passed the mapping, though the data fitted | The whole length was checked first | Buffers end at the first byte that cannot be reached |

`readv`, `recv`, `epoll_wait`, `getrandom` and writes to files had the last mistake too. Simply shortening the buffer would have
cut datagrams silently, so one that does not fit gives EFAULT, as does a write to a pipe or socket.

Small differences remain where the buffer really is too short: a stream gives the bytes that fit where Linux may give EFAULT, and
a read whose first byte cannot be reached fails even if there is nothing to read. `getdents` still checks its whole length.

**Tests.** The first five of `tests/syscalls/edges_test.cc`, which run on Linux too.

**Cost.** The runtime version and the state format change. A good buffer is checked as before.
