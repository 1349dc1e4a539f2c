# Several cores for one server

**Problem.** An office of 3,000 signed SMB users asks for about 30,000 requests a second, and one group's single core served 5,100 to 7,000.
[An earlier design](many-processes.md#why-a-server-keeps-one-core) had been judged only by a model. So a later trial built it, on 0.6.0.
Its code and scripts are in bcb9f9da, 34297e2d and 214a9bd4. All figures here are that trial's: Samba 4.17, signed with CMAC, with state in memory, on six cores of a busy AMD virtual machine.

## What was built

In 680 lines, processes run side by side, and take the turn only for a system call or a visit to Samba's tables. That is 28 *steps* for each request. Two orders of steps were tried.

- **Logged:** whoever comes first goes first, and the primary logs a byte for each step.
- **Forecast:** steps are ordered by a table of learned costs, which every replica could apply by itself.

With 3,125 sessions all replies were right, and a replay of 118,919 entries had the same digests. A smaller replay without the order diverged. Backups only stored the log, and no checkpoint was cut.

| Elapsed µs a request: median and range of three or four trials | 1,000 sessions | 3,125 sessions |
|---|--:|--:|
| One core | 149 (134-169) | 219 (203-253) |
| Logged, two cores | 108 (98-115) | 143, once |
| Logged, four cores | 93 (76-98) | 138 (123-144) |
| Its replay | | 148 (142-150) |
| Forecast, four cores | 114 (98-130) | 163 (155-225) |
| Time spent with the turn, on four cores | 56-76 | 104-123 |

## Why it lost

30,000 requests a second leave 33 µs for each. The part that must be serial is 43 to 49% of a request, which is two to four times that, whoever chooses the order. The best run served 12,657 a second.

| Design | Gain on four cores | Lines, estimated | Price |
|---|--:|--:|---|
| Forecast order | 1.3× | 2,500 | Beside busy loops it fell to 129 requests a second |
| Logged order | 1.6× | 5,500 | The primary runs ahead of the log, so a false suspicion costs a restore. A replay is no faster than the primary |
| That, with finer locks for tables and sockets | 2.1×, by a model | 9,000 | Much of the runtime becomes concurrent |
| **More groups in one namespace** | 4×, estimated | 300 | The share must divide |

Lanes must also know when a process touches shared pages. That host had no protection keys, and page protection cost 15 to 208 µs each time. So the patch wraps Samba's table library, and fits no other server.

The decision is to scale out, and to [make the one core count](one-core.md). Reopen it only if a request's serial part falls under 25 µs.

## What else it showed

- Children that took their first faults on another core brought a logon from 15.2 to 11.3 ms, and from 60 to 68 a second (medians of seven). [That is now built](one-core.md).
- Showing a mapped table whole at its first fault gained nothing in steady work.
- Beside 2.9 s of computing in one process, another's client waited 5 ms with the logged order, and 2,975 without.
