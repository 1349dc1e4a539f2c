# Damage to a log's last write passes for a torn write

Status: open

**Found by** an independent model tester. It is fixed for short writes, and for all but the last 20 ms before a power loss.

**How it shows.** One replica is down. The other two answer a write, and lose power with the gateway. One byte of that write
goes bad on each disk. All three return, and serve without it. Nobody reports damage.

**Cause.** A bad frame was damage only if a later one was intact. Otherwise it was cut off as torn, and the log still
counted as whole. In an idle group a write stayed the last for up to a second.

**Built.**

- A bad frame that is the log's next, and lies in one sector, is damage: a disk writes a sector whole or not at all.
- Entries that nothing has followed for 20 ms get one more write, which shows that they were durable.

**What is left.** A longer write, with the power gone before the next. A tear leaves sectors as they were, which in a
reused file is any bytes, so nothing on the disk tells it from damage. Two ways were weighed on paper.

| Way | Against it |
|---|---|
| Take every cut frame for damage | An ordinary power loss under load may tear all three logs, and would then need `trust`. |
| Confirm only after a second write | It doubles each commit's time on disk, and damage to both frames looks like a tear again. |

A gateway that kept running still stops the group.

**Tests.** `StoreTest.ALastFrameInOneSectorCannotBeTorn`, and
`test_an_entry_is_not_left_as_the_last_write_where_damage_would_pass_for_a_tear` in `tests/cluster/test_witnesses.py`.
`test_damage_to_a_long_last_write_is_noticed` in `tests/cluster/test_known_issues.py` is an expected failure.

**Cost.** Up to 50 more writes of 4 KiB a second, on a disk that is otherwise idle.
