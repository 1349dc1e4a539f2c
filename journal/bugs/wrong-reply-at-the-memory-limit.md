# The load generator reported a wrong reply from diod at `memory_limit`
Status: not a fault of the system

The fault was in the load generator's report. Nothing was found in the group.

**Found** in the project's own [measurements](../memory-after-bursts.md): one wrong reply beside 1,467 connections that diod closed. Its text was lost, since only the first ten losses were described.

**How it was reproduced.** The hot preset ran with 1,000 connections, and the server's machines were paused two to four times, for 3 or 10 s. The group had a `memory_limit` of 180 to 260 MiB.
For comparison, diod ran on plain Linux with RLIMIT_DATA 10 to 80 MiB above what it had.

| | Runs that reached the limit | Connections that diod closed | `Rlerror` ENOMEM to a read | A lock "granted twice" | Anything else, or a divergence |
|---|--:|--:|--:|--:|--:|
| Plain Linux | 51 | 7,253 | 8 | 1 | 0 |
| The group | 44 | 4,882 | 2 | 4 | 0 |

One more run on plain Linux did not finish in 300 s, and was not examined.

**Cause.** Both kinds occur without Understudy, at a rate that fits the original.

- A failed allocation in diod's receiving thread closes the connection. One for a read's reply sends ENOMEM, which is a right answer. The generator counts any error as wrong.
- Closing a connection frees its locks. A rival's grant can reach the generator before it has seen that close. The first such report was not followed up. In the other four the holder got
  no answer to any later request, and saw its close 2 to 10 ms later.

Which of the two the original was cannot be known.

**Fix.** The generator describes wrong replies apart from closes, and first. It calls a lock granted twice only once the first holder is answered again.

**Test.** `test_a_lock_that_excludes_nobody_is_found` in `tests/cluster/test_load_generator.py` shows that a real double grant is still found. No test provokes the race.
