# After a freeze, new requests ran at the time from before it

Status: fixed

**Found by** a model tester. With one backup down, the primary was frozen for 6 s. Redis then gave a lock of 5 s to two clients within 0.44 s.

**Cause.** No single wall clock is believed, so the time of day moved on only with a peer's reading. If a gateway's link returned before a peer's first report,
the primary logged the input with the old time, and the next entry leapt. Two reports that had waited in the sockets through the freeze had the same effect, since they outvoted the own clock.

**Fix.** The time is never earlier than both the own wall clock and the last agreed time, carried on by the steady clock. Those are two witnesses.
The agreed time goes back only once the peers' readings have stayed early for a second. Logging nothing until a peer has reported lost on paper: it makes service wait for reports that no promise needs.

**What is left.** A hypervisor that stops both of a machine's clocks leaves it no witness, until a peer reports.

**Test.** `GroupClock.TheFirstEntryAfterAFreezeHasThePresentTimeWhateverIsKnownOfThePeers`.

**Cost.** None.
