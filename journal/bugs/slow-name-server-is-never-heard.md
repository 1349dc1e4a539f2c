# A slow name server is never heard, and a dead one fails lookups at the live one

Status: fixed

**Found by** a model tester. An answer that takes over 2 s gives ECONNREFUSED. With the first of two name servers silent, `timeout:1` and 20 lookups a second, 221 of 240 failed.

**Cause.** `exchange_dns` blocks one of 16 threads for a fixed 2 s. Questions for the live server wait behind those.

**Fix.** The replica's loop asks without blocking, and waits 30 s. Silence is no longer reported as a refusal. Beyond 2,048 open lookups the oldest gives way,
which is before the runtime's own limit, so a dead name server never stops questions for a live one.

**Not chosen.** Telling the replica when a socket closes. It needs a new message, and would not reach a server that keeps an older runtime.

**Tests.** `test_names.py::test_a_late_reply_is_heard_behind_any_number_that_never_come`, `Asking.EachPrimaryAsksEveryLookupOnceAndLogsOneAnswer`.

**Cost.** Up to 2,048 descriptors on the primary. A silent name server now costs the resolver's own timeout, as on Linux, not 2 s.
