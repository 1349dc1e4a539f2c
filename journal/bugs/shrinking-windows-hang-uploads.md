# Shrinking windows lose closed uploads, or hang them for a minute

Status: fixed

**Found by** an independent model tester.

**How it showed.** The server stops reading until unread input passes its budget. CUBIC clients that then sent into a window that they were offered had the data
dropped. They stayed silent for 10 to 59 s after the server read on, and one that had already closed gave up. No acknowledged byte was lost.

**Cause.** Windows of 4 MiB were offered to any number of clients, and taken back past the budget. The client takes the refusal for loss and backs off, and a later window update lets it
send nothing.

**Tried.** I had the primary tell every client at once when its window shrank, so that idle ones would never send beyond it. The unit test passed, and the tester's script still
showed 20 uploads behind a silence of 9 s, with 630 segments unacknowledged. As far as I can tell, Linux ignores a bare acknowledgment that only makes the window smaller. It was taken out.

**Fix.** Every edge is honoured, and the budget bounds the sum of what is offered (`WindowShare`). The feared replicated total was not needed: each edge is in the log, so a new
primary adds them up as it takes the connections over. It grants nothing large until it has them all. Only the budget is announced, less what reset connections left unread.

Windows used to grow with all that had ever passed, so sessions that trickle for days would have used up the budget. They now follow what came lately, and each takes at most a 32nd
of what is left.

**Wrong turns.** The first version forgot the recent volume at a failover, and let it fade while input was waiting. A slow reader's window then stayed shut for 200 ms, which the property
test caught at seeds 191 and 8870. It also made an idle connection 80 bytes larger, past that test's bound. My cluster test then failed by 16 bytes, which was the rounding of a scaled window.

Two ways to get an idle client's window back were worked through and not built. Shrinking it while it is idle is safe only for clients that restart slowly, which BBR does not. Shrinking it in a
reply, and counting it until that reply is acknowledged, is safe, but does nothing for a client that is silent, and lets clients see a window retreat.

**Tests.** `Limits.EveryWindowThatWasOffered*` and the three after it, and `tests/cluster/test_offered_windows.py`. The tester's two scripts pass. Two tests of the shrinking went with it.

**Cost.** Clients that fall idle after a fast upload keep their share. By calculation, the first 32 get 4 MiB, the 100th gets 0.6 MiB, and the 200th 150 KiB, which is 7 MB/s over 20 ms. The
budget comes back as they send more or close.
