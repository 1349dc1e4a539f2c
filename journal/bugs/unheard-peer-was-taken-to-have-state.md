# A laggard dropped one of the last two copies of the state

Status: fixed

**Found by** a model's review, and shown in the log's own simulation.

**How it showed.** c is being rebuilt, and dies. a restarts, and tells b, which is far behind, to drop its log and wait for
a checkpoint. Until that has come, a has the only usable state.

**Cause.** A leader took a peer that it had never heard to have state.

**Fix.** It takes it to have none, so b keeps what it has until the copy is whole.

**Test.** `NodeStory.ALaggardKeepsItsStateWhileTheOtherPeersIsUnknown`.

**Cost.** If the primary has restarted, one backup has been away since, and the other is more than `log_size` / 2 behind,
nothing commits until that one has its copy.
