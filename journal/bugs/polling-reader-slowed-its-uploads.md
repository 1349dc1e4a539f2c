# A server that polls for input got it in tiny parts

Status: fixed

**Found by** an independent model tester.

**How it showed.** A Python server had a thread for each of 80 clients, which sent messages of up to 300 KB. Some threads polled with `MSG_DONTWAIT` and `sched_yield`. With no fault, messages took over 25 s.

**Cause.** A busy thread's time is [charged to the connection that it last read](busy-reader-hides-what-input-costs.md), until it waits. These never wait. So the price rose, the parts shrank, and they polled for longer.

**Fix.** A thread that finds a connection empty twice in a row works for nobody.

| Messages in 12 s, one run each on a busy machine | One in ten is polled for | All are |
|---|--:|--:|
| Before busy threads were charged | 3,004 | 4,231 |
| With the bug | 725 | 282 |
| No charge after one empty read (e73f1d5). A server that drains its input and then computes would go free | 2,516 | 1,437 |
| **After two** | 2,772 | 738 |

A turn in which the thread finished that work was still charged in full. It no longer is, which took the case where all poll from 344 messages to 1,827, side by side on overloaded cores.

With all threads polling, three turns of 10 s on busy cores then gave 6,697, 4,684 and 4,673 messages. A build that charges no busy thread gave 9,099, 4,723 and 5,271,
and 0.3.0 gave 3,593, 4,492 and 4,584. So the charge costs such a server up to a quarter, and it is no slower than that release.

**Test.** `tests/cluster/test_polling_reader.py`, which failed before the fix.

**Cost.** A flag in each connection.
