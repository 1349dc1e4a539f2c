# inotify, and priority-inheriting futexes

In an earlier trial, as an administrator would set things up, Apache died at its start once HTTPS or WebDAV was on, and an
SMB window never showed what another program had written.

## inotify

Only the server's own processes change the volume, and they run in the log's order. So events need no logging: they follow
from the calls, on every replica alike.

| Question | Options | Chosen |
|---|---|---|
| What does a watch hold? | The file, as a descriptor does; or only its number | The number. Holding it would keep a deleted file's blocks, and the watch could never learn that the last user had gone. It ends when the node is released with no links, before the number can be used again |
| Which directory hears of a write? | The one that each descriptor was opened through, as on Linux; or the one where the file was last found | The last, which the node already knows. They differ only for a file with hard links that is open under two names |
| The host's files | Refuse; or accept and stay silent | Silent. To the server they do not change until a reload, and programs that watch `/etc` treat a refusal as fatal |
| A host's folder seen through `/run` | | It is copied up when watched. Otherwise the first change would go to a copy that nobody watches |

With no watch, a call pays one test of an empty map.

The cases agreed with Linux at the first run. Two orders differ and are not compared: a deleted file's own last event
follows its directory's, and `O_TRUNC` reports the change before the opening.

**A wrong guess.** The first test used `tail -f`, and hung. It takes any file system whose type it does not know for a remote one, and
polls. Claiming to be ext4 would cure that, but would invite ext4's own requests from others. Polling is right, only slower.

## The locks

Threads have no priorities here, so nothing is inherited. What is left is the protocol: the word names its owner, and
unlocking hands it to the next waiter.

- Answering only the C library's probe would not do. The trial saw 1,468 contended locks in 1,500 requests.
- The C library takes any result but a few for success. So EINTR would let two processes in, and the call must restart even
  without `SA_RESTART`. That is a new way to block.
- A lock passes on when its owner ends, also if it is on no robust list. Linux keeps a record for each contended lock. We
  wake all such waiters at any thread's end, and each looks at its word again. They are few, and it needs no more state.

Requeueing to such a lock is left out. The C library's condition variables have not used it since 2.25.
