# `status` on a busy machine called sound groups DOWN
Status: fixed

**Found by** `bench/fleet scale`, on four cores that other work shared. Of 1,024 sound groups, 749 were DOWN because "no replica answers".

**Cause.** A node's second to answer ran on while `status` itself waited for a processor. And each thread began 64 calls every 10 ms, however few had ended, so all 3,200 were open at once, and each took as long as the whole.

**Fix.** A node's time runs only while the command waits for it, and one stall takes at most a twentieth of it. More calls begin as others end, or after 10 ms in which nothing happened, so dead nodes still hold up nobody.
Beside eight busy loops, in turns, the old program was wrong in four of six tries, and the new one in none.

| Option that lost | Why |
|---|---|
| A longer timeout | Every dead node would make the operator wait for it |
| Ask the silent ones again | The same, and not every request may be repeated |

**Test.** `tests/cluster/test_status_stalled.py`.

**Cost.** None measured: 1.07 to 1.23 s before and 0.91 to 1.24 after, on four cores that the stand-ins shared.
