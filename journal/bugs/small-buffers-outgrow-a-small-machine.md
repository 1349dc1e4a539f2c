# Thousands of clients that send and never read can get the server killed

Status: fixed

**Found by** an independent model tester, as a variant of [clients that never read](clients-that-never-read-get-the-server-killed.md).

**How it shows.** On machines of 640 MiB, between 2,000 and 2,500 clients each leave 160 KiB unread. The group kills the server for memory.

**Cause.** Every connection may hold 128 KiB of input and 32 KiB of output beyond the budgets, which count as the server's memory.

**Tried.** [No more clients are admitted](closed-connections-keep-the-server-down.md) once the buffers hold half the limit. That stops clients that arrive and fill their buffers one after another.
It does nothing about clients that all connect first. Admitting only as many as could fill them would turn away idle clients that cost 2 KiB, and
[taking windows back](shrinking-windows-hang-uploads.md) hangs uploads.

**Fix.** A connection's floor, and so its first window, falls from 128 to 4 KiB as connections grow in number, and their number is bounded. [The design](../buffer-budget.md) has the sums.

**Tests.** `tests/tcp/budget_test.cc`, and `test_offered_windows.py::test_clients_that_connect_first_and_then_fill_their_buffers_fit_in_memory`.

**Cost.** See the design. The runtime's events and actions have four more fields.
