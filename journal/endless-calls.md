# How does the group get past a call that never returns, or a deadly destructor?

**Problem.** [Two](bugs/nested-epoll-sets-hung-the-group.md) [requests](bugs/chain-of-passed-sockets-kept-the-group-down.md) defeated every way out. `Abandon` and `computation_limit` acted only in the server's own code,
and each `Kill` ran the destructor that had been deadly. Both causes are fixed, but no list of causes is complete: one `sendmmsg` to a socket with millions of epoll interests still takes a minute.

## A call that does not return

| Option | Why not |
|---|---|
| Have the probe unwind the call | It is somewhere else on each replica, with its state half changed |
| Log an `Abandon`, and start again | It ends the server at its last return from a call. For a call that had blocked, that may lie before output that clients have seen |
| **A `Kill` just before the call** | Chosen. It is what a death gets, and old runtimes understand it |

`restart --force` and `export --state` need no more evidence than silence. `computation_limit` does: a call may be waiting for the disks, and that must cost no session. So the runtime says when one call has used 3 s
of processor time. As for a computation, only a worker or a command is killed, and not if another replica has got past. A process is killed once at a point, or one whose end takes 11 s would never end.

The first test used 60,000 timers that expire beside a `signalfd` with 160,000 interests, and showed two faults. They expired as an entry opened, where no process is to blame, so they now notify once.
And `restart --force` asks again while the replay runs. That request was put off, and became an `Abandon` a second later, which reached back before logged output. An `Abandon` is now only for the server's own code.

At first that time was counted afresh for each destructor, so a call that closes many files was never noticed.

## A destructor that dies, or does not return

| Option | Why not |
|---|---|
| End the server without any destructors | Its ports, locks and connections would stay, so no other could start |
| Drop the whole state, as a move to another runtime does | That needs two checkpoints after the server's end, which is what cannot be reached |
| **Leave out the one object** | Chosen |

The runtime shows the id of the object whose destructor runs. If two deaths name the same, the next `Kill` *spares* it: it stays in the state, with all that it holds, until the group moves to another runtime.
One death is not enough, since running out of memory can strike anywhere, and a spared listener keeps its port. The other options were rejected on paper.
