# Removing the first group takes the others off the network

Status: fixed

**Found by** a model tester, who followed the manual with the package under three systemds.

**How it showed.** After share2 was added and share1 removed, all three keepaliveds dropped the next hop. share2's clients went on only while their ARP entries lasted.
`status`, `doctor` and `/health` saw nothing wrong. Removing share2 instead did no harm. 0.5.0 does the same.

**Cause.** The example keepalived.conf tracks `us-c6120001`, the first group's device. By reading, a new `virtual_address` or pool does the same.

**Fix.** The gateway holds one more TUN device, `us-gateway`, which belongs to no group. It vanishes with the process and turns dormant with the others, and the example tracks it.

| Other option | Why not |
|---|---|
| Track the sink, `us-00000000` | It is persistent and never has a carrier. The gateway could hold it open, but packets would then queue in it, and its name tells an operator nothing |
| Track only `/health` | keepalived runs a script once a second, whereas the kernel reports a device at once |
| Keep a removed group's device, for the old files' sake | That lasts until the next restart, and so moves the outage to a moment when nobody expects it |

A `keepalived.conf` from an earlier release works as before, and keeps this fault until it is replaced. The changelog and the steps for removing a group say so.

**Test.** `test_the_next_hop_outlasts_changes_to_the_configuration`.
