# Two uses of `trust` began the same age, and the earlier outranked the later

Status: fixed

**Found by** the notes of [the first fix](replica-left-out-of-trust-came-back.md), and then reproduced.

**How it showed.** `trust` went on from a's disk, and a was restarted twice. Everything was stopped, and `trust` went on from b's. a was then started without being
emptied. Its epochs were the higher, so its log passed for the later one. In the test, the group then served nobody.

**Cause.** Ages were counted, from the highest that the trusted disks knew. Each replica counted for itself too, perhaps on top of the age that its peer had just begun.

**First fix.** The command chose one epoch for all, by its clock: the age was the minute, and the era the moment in it. Eras so passed
2,000 times faster than restarts can open them. It was still beyond every age that the replicas and gateways knew of, so a wrong clock was no worse than counting.

| Weighed, and not built | Why not |
|---|---|
| A random id for each age, stored in the log | A new format, and two ids do not say which is the later |
| An age for each day, so that an epoch fits a double | A second `trust` on one day would put that history a day ahead of the clock |
| An age for each second | 64 bits hold only 18 million ages, and running gateways know their size |

That left the order to the clocks. It was wrong if the operators' clocks differed by more than the time between the two uses.

**Fix.** No order is needed. Each use draws [an id for its history](../histories.md), and nodes refuse a history that neither descends from their own nor precedes it.

**Tests.** `TwoUsesOfTrust.*` in `tests/log`, and `test_of_two_on_separate_disks_neither_overwrites_the_other` in `tests/cluster/test_trust.py`.

**Cost.** Epochs have 13 to 18 digits after `trust`. A double cannot hold that, so the metrics leave out the age.
