# The whole fleet, with placed groups

**The question.** Can 128 groups that place and heal themselves hold 400,000 connections and 2 GB/s through seven faults, with no pause of over 1 s that is ours?
[The last run](whole-fleet.md) had groups that list their replicas, and programs that used a quarter less CPU. It takes 193 machines of eight cores, and there is one try.

Two smaller clusters come first, since a lab can answer neither of their questions.

| Rehearsal | Machines | Question |
|---|---|---|
| Deep | One pool: 9 and 4, of eight cores | Do machines of this size still carry three mean replicas, also once the faults have piled primaries onto one zone? |
| Wide | 129 and 64, of one core, with 2% of the load | Do `init`, `status`, the gateways' search and the timetable work among that many real machines? |

The deep one left a third question, for two sets of four machines: did the standby gateway's clients wait for 13 s because the harness gave its links an MTU of 1,500?

The rehearsals' hosts were busy, and a client machine that loses five cores cannot carry 7,000 connections. So the whole run gets 96 client machines in place of 64.
