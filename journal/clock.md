# A clock that real software accepts

Within an entry no replica may look at the real time, so the clock moved by exactly 20 ns a call. An earlier trial found four kinds of
program that this breaks. We ran a small stand-in for each, before and after. All four failed, and now pass. AWS-LC and .NET themselves were not run.

| The program | Before | Now |
|---|---|---|
| Seeds keys from the clock's jitter, as AWS-LC does | 995 of 1,000 readings counted as stuck | Each reading adds 0 to 7 ns |
| Doubles some work until it takes a microsecond, as .NET does | Never ended | Every seventh reading in a row leaps 1.1 µs |
| Computes, and looks now and then for a deadline | 0.1 s had not passed after 5 s | It yields after 256 readings in a row, and sees the next entry's time |
| Sets a timer on processor time, as PHP does | Refused | It fires |

## Jitter

A hash of a counter would pass the libraries' tests, and give them a seed that anyone could compute. So the bits come from the server's
secret randomness, at one ChaCha block for 21 readings.

## Leaps

| Option, by reasoning | Why not |
|---|---|
| A step of a microsecond | A tight loop would run the clock 20 times too fast, and it can never go back |
| A rare random leap, one in 32 | The work doubles 32 times meanwhile |
| Yield at once | An entry for each few readings. Go's scheduler reads the clock 13 times a request |
| **Frequent leaps, paid from time that entries showed to have passed** | They put the clock at most 250 µs ahead |

What is left: a calibration that follows 1,600 readings in a row within the same entry finds nothing to spare.

## Yielding

A fixed count is wrong both ways. Redis reads the clock for each command of a pipeline, thousands in a row, while a script looks once a
millisecond. So each thread's count follows the time between its yields, and aims at 50 ms. It may at most double, since an entry that
was stamped before a slow stretch ended would make that stretch look short. The cost to pipelined Redis has not been measured.

## Processor time

Counting calls makes a Python loop's second last 35. Counting the time between entries would charge a thread for waiting its turn,
and a limit would then end honest work. Fair rounds already log how long each busy thread's turn took, so that is what it is charged. Short
turns stay at 20 ns a call, so the error is towards late. A loop with no call at all still gets no signal.
