# Damage to a log's last write passed for a torn write

Status: fixed, but for damage that restores a sector's earlier bytes exactly

**Found by** an independent model tester.

**How it showed.** One replica is down. The other two answer a write, and lose power with the gateway. One byte of that write
goes bad on each disk. All three return, and serve without it. Nobody reports damage.

**Cause.** A bad frame was damage only if a later one was intact. Otherwise it was cut off as torn, and the log still
counted as whole. A tear leaves sectors as they were, which in a reused file was any bytes, so nothing told it from damage.

**First fix.** A bad frame in one sector cannot be torn, and entries that nothing has followed for 20 ms get one more write.
That left longer writes, in the last 20 ms before a power loss.

**Fix.** In log format 3 [every sector is sealed](../sealed-sectors.md), in new files too. A tear leaves only sound sectors,
and damage leaves a broken one. That page has the options that lost, and the cost.

**What is left.** Damage that is byte for byte what a tear would leave: a write that the disk acknowledged and lost, or zeros
in space that had never been written. The write after 20 ms stays, for those. A gateway that kept running still stops the group.

**Tests.** `StoreTest.AFlippedBitInTheLastFrameIsDamage`, `OtherBytesInTheLastFrameAreDamage`,
`ZerosInTheLastFrameAreDamageWhereTheFileWasWrittenBefore` and `AFileThatHasLostItsEndIsDamage`. `CutsATornTail` and
`TearUponTearIsNotDamage` hold the other side. The fuzzer now allows no flipped byte to shorten a log unreported.
`test_damage_to_a_long_last_write_is_noticed`, in `tests/cluster/test_log_last_write.py`, was an expected failure.
