# Two uses of `trust` began the same age, and the earlier outranked the later

Status: fixed in part

**Found by** the notes of [the first fix](replica-left-out-of-trust-came-back.md), and then reproduced.

**How it showed.** `trust` went on from a's disk, and a was restarted twice. Everything was stopped, and `trust` went on from b's. a was then started without being
emptied. Its epochs were the higher, so its log passed for the later one. In the test, the group then served nobody.

**Cause.** Ages were counted, from the highest that the trusted disks knew. Each replica counted for itself too, perhaps on top of the age that its peer had just begun.

**Fix.** The command chooses one epoch for all, by its clock: the age is the minute, and the era the moment in it (`log/protocol/trust.cc`). Eras so pass
2,000 times faster than restarts can open them. It is still beyond every age that the replicas and gateways know of, so a wrong clock is no worse than counting.

| Weighed, and not built | Why not |
|---|---|
| A random id for each age, stored in the log | A new format, and two ids do not say which is the later |
| An age for each day, so that an epoch fits a double | A second `trust` on one day would put that history a day ahead of the clock |
| An age for each second | 64 bits hold only 18 million ages, and running gateways know their size |

**Left.** The order is the clocks'. It is wrong if the operators' clocks differ by more than the time between the two uses. A `trust` that is repeated within
a minute also runs up to a minute ahead. Emptying a replica that was left out, as the command says, avoids both. The cure is to store each age's ancestors,
and to stall if neither list begins the other. Gateways pass epochs on, so they would need the lists too. That has not been tried.

**Tests.** `Trust.*` in `tests/log`, and `test_the_later_of_two_on_separate_disks_prevails` in `tests/cluster/test_trust.py`.

**Cost.** Epochs have 18 digits after `trust`. A double cannot hold that, so the metrics leave out the age.
