# A block-level copy of a replica's disk passes for that replica

Status: open

**Found by** a model tester.

**How it showed.** A machine with a snapshot of a's disk took over a's address while a ran on at another. The two took the links from each other, 61 to 73 times in 8 s, in 6 runs of 6.
In 3 of them, a and b then served nobody. No confirmed write was lost. A copy made with `cp -a` works, and 0.6.0 fails in the same way.

**Cause.** A holder's id is a random number mixed with the inode of the file that stores it. A copy of the blocks has both, so the peers cannot tell the two processes apart.
By the code, such a clone at a new address also passes for a replica that has moved, and takes the seat unasked.

**Not tried.** The machine's id could be mixed in, but a snapshot copies `/etc/machine-id` too, and only root may read the firmware's id.

**Test.** None yet.
