# A doubt never ends if the server's memory is not deterministic

Status: fixed in part

**Found by** a model tester, with a server that keeps a value from `rdrand` and never sends it.

**How it showed.** The server took a checkpoint, and one replica was wiped and rebuilt. All three replicas then stayed in doubt, in six runs of six. One crash then stalled every reply, and a roll stuck. No answer was wrong.

**Cause.** Only three independent copies can show that the server itself is the cause of a difference. A rebuilt copy has its source's [provenance](../doubts.md), so it is no third voice.

**Fix.** The group [stores that verdict](../keeping.md), and keeps an agreed checkpoint until it has it.

**Left.** The doubt still stays if a replica is rebuilt from a checkpoint that holds the draw before any sweep has seen it. The group then has two lives that differ and a copy of one, which is also just what a bad chip leaves, so no rule can clear them.
The copy could go back to the agreed checkpoint, but its log begins later, and a log cannot be extended backwards. We tried to have it keep its log while it had no checkpoint, which changed no seed.
`understudy restart` ends the doubt. A group that was rebuilt under 0.6.0 has no stored verdict either, and needs that restart before its roll.

**Tests.** `simulate secret`, and `test_a_server_that_keeps_a_random_number_outlives_a_rebuild_and_a_crash` in `tests/cluster/test_wrong_memory.py`. `simulation_lasting_doubt` is an expected failure for what is left.
