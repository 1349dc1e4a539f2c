# Shrinking windows lose closed uploads, or hang them for a minute
Status: open

**Found by** an independent model tester.

**How it shows.** The server stops reading until unread input passes its budget. CUBIC clients that then send into a window that they were offered have the data
dropped. They stay silent for 10 to 59 s after the server reads on, and one that has already closed gives up. No acknowledged byte is lost.

**Cause.** Past the budget, `Receiver::edge` takes windows back. The client takes the refusal for loss and backs off, and a later window update lets it send nothing.

**Tried.** I had the primary tell every client at once when its window shrank, so that idle ones would never send beyond it. The unit test passed, and the tester's script still
showed 20 uploads behind a silence of 9 s, with 630 segments unacknowledged. As far as I can tell, Linux ignores a bare acknowledgment that only makes the window smaller. It was taken out.

What is left to try is to honour every edge that was granted, and bound the sum of the grants instead. That needs a replicated total, and a way to share it among idle
connections that each hold 4 MiB.

**Test.** `tests/cluster/test_shrinking_windows.py` is expected to fail.
