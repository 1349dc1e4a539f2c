# The shape of the code

**Problem.** The finished code was read for its design, with four questions: can a packet be followed
by the names, do dependencies point one way, does each file do one job, and is anything written
twice or by hand that a library does? The folders of `src/` were in order. Those of `src/runtime`
were not: among its eight, twelve pairs included each other. And the replica's side of the runtime
lay beside what both sides share.

## Layers in the runtime

`process` was both the bottom, with the thread and the convention for calls, and the top, with `main`
and the dispatcher. Five files caused most of the rest, each holding state that all calls need beside code
that needs all calls: the scheduler, signals, epoll, the trap and the step.

| Option | Why not |
|---|---|
| Call the eight folders one layer, as kernels do | It enforces nothing: a mapping could go on calling the dispatcher |
| An interface at each upward call | It puts virtual calls into every system call, for layers that have one implementation |
| Move the files (e80b1db), then split the five (5fbf9d6) | Chosen |

Only the last was built. The run queue became plain data in `kernel`, and the loop that serves it went
to `loop`. Three upward calls could not be turned round, and none is in the path of a read or a write:
a new carrier is given two function pointers to run, a failure calls one to flush the logs, and
`File::descriptor_closed` is virtual where it was a `dynamic_cast`.

Nanoseconds for each call, replayed by `understudy check --until-exit -- build/call-loop KIND COUNT`.
Seven runs of each build in turn, on 16 otherwise idle cores of a busy machine:

| | Before: median (range) | After |
|---|---|---|
| A call from a patched site | 84 (74-95) | 80 (75-133) |
| A switch between threads | 357 (297-416) | 362 (325-601) |

The medians cannot be told apart. The worst run was the new build's in both rows, and was not
explained.

CMake's libraries could not enforce the order, since all share one include path and the runtime is one
program. So the lint stage compares each `#include` with a list, in five lines of awk. The price of the
order is a large `kernel`, which has epoll because every open file holds its interests.

## The replica

Three classes had several jobs each, and no unit test named the output gate. Seven classes shared one
mutable context, and the world was one interface of 27 calls.

| Was | Is |
|---|---|
| `Keeper` | `ServerLifecycle`, with `LogFeed`, `Checkpointer`, `Incidents`, `TransferPolicy` and `SpinWatch`. The claims went to `commit/`. |
| `Core`, in four files | `Core`, with `Leadership`, `RoleReview`, `Announcer`, `Takeovers`, `Hearsay` and `OperatorRequests`. Status and progress are functions of a read-only view. |
| `Process`, which was the `Environment` | `Process` joins `ReplicaLinks`, `LocalStorage`, `LocalRuntime` and `LocalHost`, one for each interface |
| Three setters of policy on `log::Node` | `Hints`, given with each tick |

That is more classes, not fewer. What went is shared state: each part now names what it may change.

The simulator checked that nothing else changed. Its report for 300 seeds, with every count and
percentile, was the same before and after the new interfaces and the splits of `Keeper` and `Core`. It
does not run `process/`, for which the cluster tests stood in.

| Not chosen, and not built | Why |
|---|---|
| One facade for output commit | The gate lasts one epoch, `Effects` one life of the runtime, and the claims longer than both. It would only forward calls. |
| `ServerLifecycle` returns its events from a turn | The claims must hear of a divergence before the same turn stops the runtime. So it has two handlers. |
| Start every `Worker`'s thread at its first job | Each caller would have to cope with a machine that has no thread left. Only the 16 for name look-ups start late, and a look-up shares a running one if that fails. |

**One fault was found by reading** output commit beside its model. The model forgets a backup's report
when that backup restarts. The code forgot only those that it had not compared yet, in 0.2.0 too. So
with the primary's disk stalled and a backup back on an empty one, output could leave with its digest
on one disk. A unit test showed the release before the fix; the 300 seeds had passed with the fault.

## Written twice

A search for runs of six shared lines found 57 pairs, and all merely had the same shape. The real
copies were worded differently, and were found by reading:

| Job | Copies | Now |
|---|---|---|
| Is this path inside that one? | 4 | `base/paths.h` |
| A temporary folder | 6 | `base/temporary_folder.h` |
| Raising the limit of open files; describing an exit | 4; 3 | `base/process.h` |
| Listening on loopback | 2 | `base/loopback.h` |
| Running entries through a runtime, with no replica | 2, for `check` and `export` | `runtime/driver/runner.h` |
| The group that `--group` and a replica's name select | 2 | `Cluster::one_group` |

The last pair differed. `switchover` checked that the replica belongs to the group, and `export` did
not: `export --group group1 --from a2` wrote the second group's files and reported success (fbe76fd).

Metrics and systemd support left `link`, which they had made depend on an HTTP server. Three unrelated
classes on a packet's path were called `Carrier`; only the runtime's still is.

## Left as it is

- **Two searches for a program.** The lab's uses the caller's `PATH` and rights. The configuration's
  uses the server's `PATH`, and must accept a program that only the volume has.
- **Three small TCP clients**, in `check`, in the TCP tests and lwIP. The first ships and assumes a
  perfect wire, the second is strict, and the third is there because it is not ours.
- **The audit's own clients and models**, beside the load generator's. They check each other.
- **Two classes named `ByteQueue`.** TCP's has holes and offsets; the pipe's is twenty lines.
- **The two-line loop that drives a transfer**, in the replica and in `export`. Sharing it would make
  `volume` depend on `link`.
- **The event loop, the encoding, the metrics' text and the edit distance**, written by hand. The loop
  is 70 lines and hands the cores whole batches. The encoding is a stored format that borrows from its
  input. Debian's Prometheus library brings a second HTTP server, and the last is fifteen lines.

## Mistakes at the command line

Of 29 variants of the example configuration, as other editors and people would write it, none was
misread, and each refusal named its line and cause. About 80 bad command lines found no crash, and
these poor answers, now fixed:

| Typed | Was |
|---|---|
| `drain g1`, a gateway | "did you mean a1?", which would have drained a replica |
| `lab up` of a server that keeps exiting | Advice to read a log that the lab had just deleted |
| `lab exec redis-cli -h server` | The lab's own help, and exit code 0 |
| `check --user nosuch`, or a missing program | Advice to edit a group that nobody had configured |
| `check --env TZ`; `check --port` with a closed port | Accepted; "the client failed" |
| `stauts`; `--timeout 5s` | "was not expected"; "not in range 0.001000 to 10000000.000000" |

## One word for each thing

"Claim", "loan" and "witness" each named three or four things in the code, so a search for one found the others.

| Word | It still means | The others are now |
|---|---|---|
| Claim | A digest that may have released output | An *earmark* of room for a save; an *alleged* offset in a packet; *occupying* a block |
| Loan | A block from a peer's disk | The primary's *borrowing* of an image; a *parcel* of shared memory; an *advance* of buffer |
| Witness | Who vouches that a disk is not old, or reports a death | A *specimen* of the server's memory; the *observer* of a host's files |
