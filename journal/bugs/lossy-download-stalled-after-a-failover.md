# After one failover, a download on a lossy path stalled ever longer

Status: fixed

**Found by** a model tester, at 2% loss. Each lost packet cost 0.4, 0.8, 1.6, 3, 7 and 13 s. Some downloads got 2 MiB in 35 s, not 200.

**Cause.** Up to 4 MiB of inherited output count as resent, so they gave no sample of the round trip, and only a sample ended the back-off. The logged *mean* round trip
also became the *least* one, so RACK ignored every quicker SACK, and each loss needed a timeout.

**Fix.** Progress over inherited output ends the back-off, and the echo of this primary's own timestamp is a sample. Only exact samples set the least round trip.

**Tests.** `Takeover.EachLossInInheritedOutputCostsOnlyOneTimeout`, `Takeover.ASackShowsALossThoughItComesSoonerThanTheLoggedRoundTrip`.

**Cost.** Just after a takeover, a SACK for the old primary's segment can cause a needless resend.
