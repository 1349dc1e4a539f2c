# When two replicas' memory differs

**Problem.** [Sweeps](sweeps.md) find that two copies of the server differ, but not which is wrong. 0.6.0 inferred that from gossiped history, with twins, judges, ties and a rule for "no two agree".
No model covered it, and model testers got [two](bugs/tie-was-handed-to-an-old-backup.md) wrong [answers](bugs/second-bad-byte-passed-for-nondeterminism.md) and [a lasting stall](bugs/log-was-trimmed-as-its-reader-returned.md) out of it.

**Choice.** Infer nothing. Both copies are in doubt, a leader in doubt answers only what a second machine has computed too, and only an agreeing sweep clears anybody.
With no third copy, both replay from a checkpoint that two machines agreed on. [The replica's page](../src/replica/README.md#wrong-memory) has the rules.

## The model came first

`digests.pml` has 14 million states without memory, and asks another question: whether output is contradicted, not whether it was right. So `doubt.pml` stands beside it, and takes its result as given.
One machine's memory goes wrong once (0.9 million states, 2 s) or twice (9.6 million, 35 s), amid cuts, restarts, lost disks and changes of leader. It overturned the plan and three of our own drafts.

| Design | What spin found |
|---|---|
| The plan: copy only agreed checkpoints unless there is none, and give every copy a vote | In six steps, with the third away, a wiped replica copies the wrong checkpoint and the two agree. The exception cannot go, since commits may depend on that copy |
| A copy names the one machine that its memory began on, as in 0.6.0 | A copy of a copy hides the machine in between. So a checkpoint has a *set* of hands |
| The plan's "three different digests show a server that is not deterministic" | One machine goes wrong, is copied, and goes wrong again. The two other lives must have begun alike, and the leader's memory must not come from either |
| A leader that has been shown right clears everybody | An absent replica with a wrong checkpoint returns and leads. It clears only itself |
| A copy confirms its source unless the third is in doubt *now* | The third is cleared, stops, and the two agree on the wrong bytes. What counts is whether the third was put in doubt after the copy was cut |
| 0.6.0: a copy is sound once its source passes any later sweep | The source may have been cured, or the copy gone wrong since. It must be that very checkpoint |
| 0.6.0: only the backup is in doubt, and a leader that hears no dissent answers alone | Each gives a wrong answer in three steps |

**So the plan's first rule was not built.** A copy needs its hands for the exception anyway, and with them the model holds with no wait at all. Waiting would have put a whole sweep before each rebuild:
by an earlier trial, 0.3 to 4 s of hashing in 28% of the server's time, while the backlog grows. What is left of the rule is that a running copy is given up, for a doubt, only for an agreed checkpoint, and that nobody takes a shortcut through memory in doubt.

## Other options

| Question | Option | Why not, or why |
|---|---|---|
| Where a doubt is kept | In a log entry | A pinned runtime must decode every entry |
| | In 0.6.0's findings | They keep only the last one, and a copy must know whether its source was *ever* in doubt since |
| | **In the log's note, as positions that only rise** | Any two merge by taking the later. The old findings are derived from them, for mixed groups and for going back |
| When to replay | Once a digest differs, as 0.6.0 did | Clients wait for nothing before that, but the next cuts use up the agreed checkpoints |
| | **At once** | A stall of one or two replays, while the third is away |
| How a backup gets back to an agreed checkpoint | Commit none before its sweep | Every export and view would wait, and the primary can fetch only a committed image |
| | **Copy the peer's, and keep the log from there** | The primary holds that much log anyway |
| Keeping one agreed checkpoint | Exports borrow theirs | The backup then has to cut as well, and an export from that backup still costs its own |
| | Sweep after every cut | A view that is opened often would keep the group sweeping |
| | **Sweep once fewer than two have one, and hold back an export that would replace the last** | Only a full log or a kill overrides it |
| A server that is not deterministic, with the third away | Stall, as the plan accepted | |
| | **The backup's replay is the third digest** | If it contradicts itself, either its machine or the server is to blame, and the primary is as right as any |

## What the simulator found

The theme `memory` spoils one machine again and again, and has a job read those bytes once the group knows.

- **A leader in doubt beside two diverged backups stood still for good**, in 2 of 2,000 ordinary seeds. They needed a new checkpoint, and that needed a logged digest. Such a leader now stands, which the model then had to allow too.
- **So did one beside its own copy and a diverged third**, in 1 of 2,500 seeds of the theme. A copy now counts there.
- **A replica went back for ever**, in a sixth of the theme's first 300 seeds. The export that it had once been asked for was cut again after each return.
- **The last agreed checkpoint was lost to a loan** in 1 of 400 seeds, and **to an export while the peer was copying it** in 6 of 2,500. Both now wait.
- **An export from the primary met a loan**, in about 1 of 100 seeds once those were longer. The backup had given up its agreed checkpoint for the loan, and the export ended the loan and replaced the other. It now waits too.
- **A rebuild beside a stalled leader never ended.** The empty replica dropped its log, counting on a newer checkpoint, which needed its own digest. It now drops nothing while a peer is in doubt.
- **A copy that could not cut was never ready**, beside a source that cut faster than any sweep ended. The source's next cut now ends that wait too.
- A wrong guess: two more such seeds looked like an export that came just before a sweep's verdict, so it now waits for that too. In truth the third had crashed in silence, and its checkpoint still counted for 600 ms.
- The old test of a rebuild passed only because its faulty machine was always the backup, which is the one that 0.6.0 suspected. Where no agreed checkpoint is left, 6 of 300 seeds now copied from the faulty one. The test allows that case alone, if the copy says that it is in doubt.

## What is left

- [A primary with no backup in step](bugs/primary-alone-answers-from-wrong-memory.md), before anything has differed.
- If both survivors have had to cut since the fault, and the third has lost its log, nothing shows which is right. The group stalls at the first reply that differs. The simulator's logs are as short as 100 entries, so that ended 8% of the theme's seeds.
- The rebuild test first looked for an agreed checkpoint after the rebuild, which a model tester showed to be too lenient. Looking before it, 5 of 200 seeds failed, as did two of this theme. A full log had used up the last agreed checkpoint, which [now stays](keeping.md).
- The code did not shrink as the plan had hoped. About 700 lines went and 1250 came, with the replays, the hands, and the translation for earlier releases.
