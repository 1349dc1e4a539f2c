# A loop of large copies took no turns, and its worker was killed

Status: fixed

**Found by** a model tester.

**How it showed.** A PostgreSQL query that copied large values held up other sessions for 2 to 10 s in every run. A worker that cleared large buffers was killed at `computation_limit`.

**Cause.** A trace never got past a `rep` instruction. It found no point there, or one that counted the whole copy as one instruction.

**Fix.** Such an instruction is a site of its own, and [counts its bytes](../counting-points.md#how-is-a-string-instruction-counted). In that query the other session now waited 0.3 s, on a busy machine.

**Test.** The loops `clearing` and `copying` in `tests/process/counting_test.cc`.

**Cost.** Where no jump fits, each later use of that instruction costs a trap of about 2 µs.
