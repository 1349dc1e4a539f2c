# How does a group know its own members?

## The problem

Up to 0.6.0, each node took a slot's holder from its own file, and knew a caller by the name and address that it claimed. A model tester showed three results:
[a confirmed save that was lost](bugs/replaced-replica-formed-a-second-majority.md), [an old machine that still counted](bugs/old-machine-at-a-reassigned-address-counted.md), and
[a missed reload that nothing named](bugs/missed-reload-cost-a-copy.md).

They have one cause. The restart rule lets a replica with an empty disk count once witnesses have spoken, and assumes that the process which had the slot before is dead.
Nothing made that true. A fleet that loses a machine a day, and is to replace it unasked, cannot rest on an operator's being right about that.

## Options

| Option | Verdict |
|---|---|
| Membership as log entries, with joint consensus or one change at a time | Not built. A new era drops entries, a pinned runtime must decode every entry, and a fourth member would need a new proof of the restart rule. |
| One versioned list, changed only by the primary, in which the change names the newcomer's id | The plan, from an earlier trial whose Spin model held over 91 million states. Changed before it was built, for the three reasons below. |
| A new id at every start of a process, and no file | Not built. It would also cover a cloned machine, but every restart would wait for a dial and for a disk write on each peer, so a peer with a stalled disk could be no witness. |
| **A place that the operator moves, and a holder that the peers find by dialling it** | Chosen. |

What changed the plan:

1. **A wiped disk has a new id, and must rejoin with no command and no primary.** So must a restored copy, which may bear an id that was displaced long ago. A list of banned ids
   would shut that copy out. Yet a machine that wakes after its address has gone to a spare looks just the same from inside, and says the same words. The only difference is who
   answers when a peer dials the address. So the peers dial, and that one rule also seats the newcomer of a move. A move then need not know the newcomer's id, which suits the manual's order of steps: reload first, start afterwards.
2. **One version for the whole list is unsafe without a primary.** A replica that changes one seat by itself would publish its stale account of the other two under the highest
   version. Seats are therefore merged one by one.
3. **Stamps need not name the seats.** The plan had a gateway testify only to replicas that have the seats in its stamp. Putting the seats into every grant and report is
   less code, and stronger: the hearer has dropped the old holder before it weighs the testimony. It also tells a displaced holder what has happened.

The planned move keeps the earlier model's three conditions, each of which Spin showed to be needed: both that stay have stored the change, both hold what the old holder helped to commit, and a gateway knows.

## Smaller decisions

**An edit is a difference from the file that was last read,** which the note stores. Comparing the file with the seats cannot tell an edit from a file that lags, and the second would move the
seat back. Acting only at a reload would miss an operator who stops the nodes, edits, and starts them.

**Any replica's edit reaches the primary.** Otherwise an edit that missed the primary would wait, and strike at some later failover.

**A holder that is seated again starts again.** My first idea was to compare only ids. But a process that is displaced and later found at its address again still believes its old witnesses,
and the holder in between may have voted. So a process binds itself to one tenure of its seat. It does so at a peer's first word, not when the link comes up: a restored copy's own note may name it in an old tenure, and it would then restart for nothing.

**The id includes the inode of its file,** so that a copy of a folder is another holder. A needless new id costs one roll call. A clone of the whole disk kept the id, so [the device and the boot count too](bugs/cloned-disk-passes-for-the-holder.md).

**A listener hangs up on a caller that it does not know yet, and refuses only while the rightful holder is linked.** A refusal makes a caller wait for a second and log an error, which every wipe and every step of a roll would have paid.

**An earlier release is the holder 0.** A vacant seat admits it by name and address, as before, so a roll needs no special state. It is recognised by the words with which it refuses a roll call.

## What remains

A move without a primary rests on the operator's word, and [an edit is no longer taken for that](bugs/edit-made-a-second-majority.md). If the other two are alive behind a cut, they are a majority of the old members, and only the gateways' memory keeps them from serving.
Gateways [store the move](bugs/restarted-gateway-serves-the-old-members.md), but one that restarts behind that cut without it serves them. The manual says so. No rule at the lone replica can prevent it, since it cannot reach any of the three.

A replica that is lost before a move is settled can leave one that may count. The group then waits for it, or for the operator's word. With every disk back, [the move ends by itself](withdrawing-a-move.md).

## What went wrong on the way

At first a replica dialled a seat's address only while it had no link to the holder. The simulator then stalled in 2% of 400 seeds with spare machines: the replica in the first slot dials
its peers, so it kept its links after its address had gone to a new machine. That one waited for ever, and the gateways could not reach the old one. Now a rival's call prompts a roll call too.

A group that was stopped and started at three new addresses lost its gateway for good, but only the second time. For the half second before an edit takes effect, the replicas
still told of their old places, and the gateway dutifully left for those. The first time it had gone by its file, since no seat had ever moved. Now a replica says nothing to gateways until its own seat has followed its file.

GCC 12 crashes when Boost.PFR counts the members of a struct that holds an array of structs with strings. Default initialisers did not help. Those three types list their fields by hand.
