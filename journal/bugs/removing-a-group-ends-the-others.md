# Removing the first group takes the others off the network

Status: open

**Found by** a model tester, who followed the manual with the package under three systemds.

**How it showed.** After share2 was added and share1 removed, all three keepaliveds dropped the next hop. share2's clients went on only while their ARP entries lasted.
`status`, `doctor` and `/health` saw nothing wrong. Removing share2 instead did no harm. 0.5.0 does the same.

**Cause.** The example keepalived.conf tracks `us-c6120001`, the first group's device. By reading, a new `virtual_address` or pool does the same.

**Why it stays.** No fix has been tried, for lack of time. The likely cure is to track a device that belongs to no group and goes down with the gateway's process.
Whether `us-00000000` does has not been checked.

**Test.** None yet.
