# A process whose exit took minutes kept the group down

Status: fixed

**Found by** a model tester of [the kill of endless calls](../endless-calls.md). A worker exited with 16,000 open files, which were watched by an inotify descriptor with very many epoll interests.
The group was down in 3 of 3 runs. `restart --force` exited with 1, and `export --state` had not ended after 210 s.

**Cause.** Each close was announced to every interest. The work was finite, but every kill began the same closes afresh.

**Fix.** Closing many files costs their sum with those who hear of it, and not the product (`kernel/closing.h`). That holds for an exit, a kill, `exec`, `close_range`, and a socket with descriptors in flight.
Every destructor was read for such products:

| Files times | Now |
|---|---|
| A watcher's or a `signalfd`'s epoll interests | They are marked once. No thread runs in between, so nothing is missed |
| Watchers of one file, which also filled the memory | After 1,048,576 events in one closing, a watcher gets `IN_Q_OVERFLOW` instead. Linux allows a user only 128 watchers |
| Byte ranges that other openings have locked | A closed owner's ranges are void at once, and are removed together later |
| UDP sockets on one port | The search ends at the first other holder |

Listeners that share one TCP port are still searched at each close, at about a nanosecond each.

| Rejected without a try | Why |
|---|---|
| Close an ended process's files over several entries | The next server would wait just as long for its ports and locks |
| Drop the dying process's epoll sets first | They may be another process's |
| Announce nothing to a file that is ready already | An edge-triggered interest must hear of each event |

**Tests.** `WatchedFiles.*` in `tests/process`. `test_endless_calls.py` used this bug for its long call, and now uses `sendmmsg`.

**Cost.** One look-up in a small set for each watched file that a close notifies.
