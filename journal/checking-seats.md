# Checking seats

## The problem

[Seats](seats.md) decide who may form a majority, so a flaw in them loses confirmed data silently. An earlier trial's Spin model had found a flaw in their first draft. But it had one gateway, one move
and no seals, and the rules that were built differ from it. The simulator had three machines for ever, so no displaced holder could run on in it.

## The model

`models/seats.pml` follows the rules as built. Each node has its own view of each seat, and the leader's knowledge that a draft may be settled can be stale. Everything at once does not fit in memory, so each
search adds one or two kinds of trouble. The larger ones were run with hash compaction, which could in theory miss a state, on a busy machine.

| Search | Result | States, in millions |
|---|---|---|
| A planned move, with an old disk; with a gateway's restart too | Holds | 6; 39 |
| Two elections and a gateway's restart | Holds | 4.2 |
| A second move at any time: another seat; the same seat; back again | Holds | 0.8; 3.8; 2.1 |
| Two gateways, and a disk that goes back to its seal | Holds | 13 |
| Each node follows its file, as in 0.6.0 | Two histories | 1.9 |
| Settled on one disk; though the other replica lags; though no gateway knows | Two histories | 9; 5; 14 |
| Settled though the other replica does not count | Two histories, by a seal whose keeper is the old holder | 3.4 |
| Seats missing from a peer's testimony; from a gateway's; from a grant | Two histories | 2.2; 18; 23 |
| No primary, and a restart on a sound disk | Holds | 9.2 |
| No primary, and a gateway that restarts with an old file; with the new one | Two histories; holds | 0.5; 0.9 |

The gap around seals had been suspected, and is closed by a condition that the code already had. The last row is the risk that the manual states. A move without a primary also fails
beside an old disk. That is two lost disks, where only a gateway's stamp can stall the group, and this model leaves that stall out.

Two conditions of the written design turned out not to be needed, and the code has neither: that the leader has committed in its epoch, and that the reporting gateway is in no later one.
We could not make the model fail without the rule that an ousted holder starts again, in 20 million states with two elections. The rule stays, since the bounds are small.

Never searched: a loss of all power, logs of two entries, and a second move together with a restart. The model has switches for them.

### What went wrong

The claim in `restart.pml`, that whoever leads holds all that was shown, is false with two gateways, since a deposed leader may repeat old output through the second. This model claims that no two histories are shown.

The first "counterexample" was the model's. A testimony erased an acknowledgment that the leader had already used, and its next stamp then went back. That also made the broken 0.6.0 variant fail
for the wrong reason, with one election. It really takes two, or an old disk.

With a process for each pair of machines, the rules could not be guarded by their parameters. One process with every step inlined also keeps the state small.

## The simulator

Every theme now runs with holders' ids and roll calls, since every wiped disk goes through them. The theme `seats` gives each seat a spare, and moves seats in four ways amid the other faults.

| Run | Result |
|---|---|
| The first 100 seeds | Six failures. Most were the harness's: a link that one end now refused was never reported down to the other |
| 400 seeds | Eight stalls of one kind. An old holder in the first slot kept its links after losing its address, so nobody looked for the new one. [Seats](seats.md#what-went-wrong-on-the-way) has the fix |
| 4,000 seeds after that, with about 10,000 moves | No failure |

We have not seen this theme catch a wrong answer. With gateways that neither kept nor passed on the seats, and peers that told each other only of their own, 400 seeds still passed: the newcomer's
roll calls spread the news. Those runs show that moves end and that faults beside them do no harm. For the rare interleavings, the evidence is the model's.

Its links and roll calls imitate `peer_links.cc` and `roll_call.cc`, and do not run them. It has no earlier releases, and its moves do not overlap. By reading, two overlapping drafts of different seats can
leave no two replicas that may link, until the operator moves one with `--dead`. The model shows that this is safe, and says nothing of progress.
