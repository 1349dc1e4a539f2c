# Groups that overload one machine's disk or CPUs change primary for nothing
Status: open

**Found by** `bench/fleet rehearse --groups 128 --connections 12800 --intensity 0.05 --no-failures --seconds 600`.

**How it showed.** [358 changes of primary](../crowded-machine.md#at-full-size) with no fault, half of them for a stuck disk. No connection was lost.

**Cause.** On an overloaded disk, one write can take three times as long as the latest of a backup on the same disk. The other half is not explained.

**Fix.** None yet. A primary could bear 800 ms, instead of 300, against a backup on its own machine. That is untried.
