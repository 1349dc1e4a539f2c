# Calls that visit every process counted as one

Status: fixed

**Found by** reading, and then shown with 3,000 processes of 300 mappings each.

**How it showed.** A thread asked 200 times for a System V segment's status, or shortened a privately mapped file 40 times. Another client waited 12 s. 3,000 signals to the process group held it for 0.3 s.

**Cause.** These calls take 60 ms, 300 to 480 ms and 0.1 ms there. Each counted as 50 ns of the thread's [share](../fair-rounds.md).

**Fix.** They count what they visit, so other input has a turn between them. No single one comes near a second, so they still visit all.

**Wrong try.** We first counted every search for private mappings. Whether one is made depends on a flag that a restore forgets, so the second run of `tests/syscalls` diverged.

**Test.** `Shares.ACallThatVisitsEveryProcessCountsThem`.

**Cost.** None.
