# IPv6 options that ask for a packet's discard were ignored

Status: fixed

**Found by** reading.

**Cause.** Headers of options were skipped whole.

**Fix.** A packet is dropped if an option's type forbids skipping it, or its length overruns the header. No ICMP error is sent.

**Test.** `Ipv6.AnUnknownOptionMayAskForADiscard`.

**Cost.** None.
