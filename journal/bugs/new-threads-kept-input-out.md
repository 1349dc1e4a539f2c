# New threads, or a timer's job, kept input from its turn

Status: fixed

**Found by** a model tester.

**How it showed.** Four new threads that computed for 2 ms between calls kept all input out for over 20 s. Beside a job that worked for 15 ms and slept for one, input got a sixteenth of the server.

**Cause.** A thread's share is counted in calls, and an untimed one got 2,048 for each millisecond of a round. What a timer wakes runs once in each round, however long it takes, while input got only the round's length.

**Fix.** Each call of a new thread counts as 64 more. That falls to a quarter with each turn that proves quick. Input gets as long as timers have just taken, up to 20 ms, and threads' shares do not grow with that.
The four threads now cost a light client 0.5 and 1.5 s, in two runs on a badly overloaded machine.

**Left.** A thread that has proved quick, and later turns slow, is still [a surprise](quick-loop-lends-its-share-to-a-slow-one.md).

**Tests.** `Shares.ANewThreadMakesFewCallsUntilItHasProvedQuick` and `Timers.InputGetsAsLongAsTheyTook`.

**Cost.** An addition for each call. A new thread that makes many calls at once takes a few more rounds.
