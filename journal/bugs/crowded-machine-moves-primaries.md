# Groups that overload one machine's disk or CPUs change primary for nothing
Status: fixed in part. `simulation_crowd` is the expected failure for the rest

**Found by** `bench/fleet rehearse --groups 128 --connections 12800 --intensity 0.05 --no-failures --seconds 600`.

**How it showed.** [358 changes of primary](../crowded-machine.md#at-full-size) with no fault, half of them for a stuck disk. No connection was lost.

**Cause.** In a crowd, each replica's waits are draws from the same wide distribution. The primary compared its present one with a backup's worst of only 700 ms, and sooner or later
drew one three times as long. That went for its disk, for its machine's delay, and for its silence, where the backups' own stalls did not count at all.

**Fix.** A replica remembers stalls that keep coming for 30 s. It then does not pass for a cure, and is as patient with its peers as it would need them to be.
A primary also bears 700 ms more against a backup on the same disk. [The figures and the options](../crowded-machine.md#stalls-that-keep-coming).
At first that patience came on top of the 400 ms for which a read is excused, and a seed missed 1.5 s. A read that has stopped now counts in full.

The run of 128 groups has not been repeated by the time of this entry; [the journal](../crowded-machine.md) has any later one.

**Tests.** `StallsCountForLongOnlyIfTheyKeepComing` and `AStallIsBorneLongerAgainstABackupOnTheSameDisk` in `tests/replica/verdict_test.cc`, and
`ReplicasOnCrowdedMachinesWaitForEachOtherButNotForOneThatCrashed` in `tests/log/node_test.cc`. `simulate crowd` gives the rate.

**Cost.** Among crowded machines, a primary whose process freezes or whose disk sticks is replaced after up to a second. A crash takes no longer.
