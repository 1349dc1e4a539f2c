# A block-level copy of a replica's disk passes for that replica

Status: fixed

**Found by** a model tester.

**How it showed.** A machine with a snapshot of a's disk took over a's address while a ran on at another. The two took the links from each other, 61 to 73 times in 8 s, in 6 runs of 6.
In 3 of them, a and b then served nobody. No confirmed write was lost. A copy made with `cp -a` works, and 0.6.0 fails in the same way.

**Cause.** A holder's id was a random number mixed with the inode of the file that stores it. A copy of the blocks has both, so the peers cannot tell the two processes apart.
By the code, such a clone at a new address also passes for a replica that has moved, and takes the seat unasked.

**Fix.** The id also depends on the file's device and the kernel's boot id. Two processes that share all three would need the same lock, so no two that run at once have one id. A snapshot of a running machine's memory is beyond this.

**Other options.** A snapshot copies `/etc/machine-id` too, and only root may read the firmware's id. A new id for every process would make each step of a roll wait for a disk write on both peers.

**Cost.** A machine that has booted is a new holder, which costs a roll call and that write. The simulator now draws a new id at half of all starts. This made [a stall beside a stuck disk](stuck-disk-kept-a-new-holder-out.md) easier to reach, so that was fixed too.

**Test.** `test_a_block_level_copy_of_a_disk_is_another_holder` in `tests/cluster/test_seats.py`.
