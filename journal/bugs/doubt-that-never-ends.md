# A doubt never ends if the server's memory is not deterministic

Status: open. 0.6.0 does not have it

**Found by** a model tester, with a server that keeps a value from `rdrand` and never sends it.

**How it shows.** The server takes a checkpoint, and one replica is wiped and rebuilt. All three replicas then stay in doubt, and `status` says "degraded", in six runs of six. The server still answers.
But one crash then stalls every reply, and a roll from 0.6.0 sticks. The stuck roll may be partly the fault of 0.6.0, whose replica gave the reason in three runs of four. No answer was wrong.

**Cause,** from reading. Only three independent copies can show that the server itself is the cause of a difference. The rebuilt copy has its source's [provenance](../doubts.md), so it is no third voice.
It would become independent through an agreed checkpoint, and such a server never has one.

**Why it stays.** No fix has been tried. It has the same root as [a rebuild that copies wrong memory](rebuild-copies-wrong-memory.md): the design assumes that an agreed checkpoint exists.

**Test.** None yet.
