# How does a move end when its primary is gone?

## The problem

In 0.7.0 the primary wrote a draft, and later settled it. Between the two, neither holder was admitted. [A power loss then kept the group down](bugs/power-loss-amid-a-move-kept-the-group-down.md): a restarted replica needs a third witness, the third seat needs a primary,
and a primary needs two replicas that count.

## Options

| Option | Verdict |
|---|---|
| Both that stay settle the move without a primary | No. After a restart neither knows that both hold what the old holder helped to commit. `ONE_LAGS` and `IDLE_STAYER` in the model lose writes without those conditions. |
| Both withdraw a move that both hold unsettled | My first plan, and unsafe. The primary may have settled it alone, and then returned with an old disk. Spin finds a move that ends both ways in 0.3 million states (`AT_ONCE`). |
| **A ruling, which is carried out once both disks have it** | Chosen. The primary approves on the old conditions, and either replica may reject. One old disk cannot forget what both stored. |

An approval must prevail over a rejection, since a replica with an old disk can reject again, but cannot approve again without its peer (`LATE_VETO`). Only those two pass a ruling on. Otherwise one that its author lost in a crash
could come back from a gateway.

No move is settled without both approvals, so a draft is safe to forget. That ends [the return of an abandoned move](bugs/move-that-was-given-up-comes-back.md), and after most power losses there is nothing left to withdraw.
I first tried to have a replica forget its draft when the other said that it had none. That word can be older than an approval which rests on the draft.

## Formats

A seat is in the log's note and in four kinds of message, and 0.7.0 must keep ordering it rightly through a roll. So it has no new member. An unsettled seat has no holders, and that count holds its ruling.
A withdrawal is a move back, since machines and commands know a seat only by its count of moves. The high half of the count of holders says how many such there were, so that the old holder can tell that [nobody came between](bugs/reseated-disk-vouched-for-a-tenure-it-missed.md).
A primary of 0.7.0 would settle a rejected move, so no move is rejected beside one.

## What was not built

**A primary that withdraws alone** would end the stall when the other's disk sticks. But the old holder must then start again, and needs that stuck replica or a new era, which takes over 1.5 s. A trial of both disks before the draft leaves a window of milliseconds.

**The gateways as a third voter** would let one survivor end a move. A gateway would have to keep the first ruling that it hears, every ruling would need a gateway's report, and gateways that disagree would block both. Gateways of 0.7.0 keep the highest.

## Cost

A planned move takes one more commit before it, and one more write on two disks. The time in which a failure of either replica [makes the group wait](bugs/failure-amid-a-move-waits-for-that-replica.md) is that much longer.
