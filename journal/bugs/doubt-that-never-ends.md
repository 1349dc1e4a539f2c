# A doubt never ends if the server's memory is not deterministic

Status: fixed in part

**Found by** a model tester, with a server that keeps a value from `rdrand` and never sends it.

**How it showed.** The server took a checkpoint, and one replica was wiped and rebuilt. All three replicas then stayed in doubt, in six runs of six. One crash then stalled every reply, and a roll stuck. No answer was wrong.

**Cause.** Only three independent copies can show that the server itself is the cause of a difference. A rebuilt copy has its source's [provenance](../doubts.md), so it is no third voice.

**Fix.** The group [stores that verdict](../keeping.md), and keeps an agreed checkpoint until it has it.

**A second fix.** The doubt still stayed if a replica was rebuilt from a checkpoint that held the draw before any sweep had seen it. The group then had two lives that differed and a copy of one, which is also just what a bad chip leaves.
The copy cannot go back to the agreed checkpoint, since its log begins later. We had tried to have it keep its log while it had no checkpoint, which changed no seed, and had concluded that no rule could clear them.

That overlooked the source's replay. It draws again, and so differs from its own copy. One of those two machines is then at fault, or else the server, and either way the third is as right as any.
So when all three differ, a copy that shares no hand with the other two is cleared, and they are rebuilt from it. Nobody concludes that the server varies, since one machine may have gone wrong twice.
`models/doubt.pml` holds with that rule, and fails if the copy is independent of only one (`ANY_ONE_STANDS`).

| `simulate secret` | Seeds in which the doubt stayed |
|---|---|
| Before | 3 of 100 |
| After | 1 of 200 |

**Left.** In that one, the last agreed checkpoint went with the wiped disk. A replay then has nowhere to begin, and nothing can show which memory is right. `understudy restart` ends the doubt.
Two rarer ways turned up in 1,200 seeds of `secret`, once each, and neither needs the loss of that very disk:

- In seed 1198 the only agreed checkpoint was on a backup, and older than the start of the primary's log. The wiped replica therefore copied the primary, which had none to replay from. The backup's replay differed from both for good.
- In seed 397 all three replaced their agreed checkpoints within 44 ms, with no fault. One was asked for an export just as another cut by itself, and each probably counted on the other.

A group that was rebuilt under 0.6.0 has no stored verdict either, and needs that restart before its roll. So may [one that had no fault](roll-from-0-6-0-sticks-in-a-doubt.md).

**Tests.** `simulate secret`, and `test_a_server_that_keeps_a_random_number_outlives_a_rebuild_and_a_crash` in `tests/cluster/test_wrong_memory.py`. `simulation_lasting_doubt` and `simulation_doubt_beyond_the_log` are expected failures for what is left.
