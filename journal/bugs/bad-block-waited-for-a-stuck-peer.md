# A read of a bad block waited for a backup whose disk was stuck
Status: fixed

**Found by** a model tester, on the real programs.

**How it showed.** The read got no answer, though the other backup had the block.

**Cause.** Peers were asked one at a time, each for up to 30 minutes. So it was for the scrub, transfers and `prefill`.

**Fix.** All of them ask both peers at once, and hang up when every block is settled. A question that only the stuck peer could settle is asked afresh when another bad block turns up, so it holds up no other.

**Tests.** `Lenders` and `LossesTest` in `tests/replica`.

**Cost.** Both peers read each bad block, and the slower one is dialled again for the next batch.
