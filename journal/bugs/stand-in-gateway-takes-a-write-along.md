# A gateway that comes and goes while the other is away takes a write along

Status: open

**Found by** an independent model tester, who set out to break [the fix for removed
gateways](removed-gateway-took-its-knowledge.md).

**How it shows.** One backup is down, and g1 is cut off. g2 is added, carries a write, and is removed. The other two
crash, and one returns empty, with g1 and the backup that was down. They serve without the write.

**Cause.** g1's stamp names the set {g1}, and so does the file, again.

**Why the recovery cannot be mended.** The empty replica, the one that was down and g1 have all heard nothing since
before g2 came. They see exactly what they would see had nothing been written, and must then serve. Numbering the sets
does not help, since none of the three has the new number. The fix must lie with the removal: a primary would have to
go on refusing the shorter file, and saying so, until the rest are stamped, and a replica that restarts reads that
file anyway. Nothing was built. The manual now says to wait for the other gateways first.

**Test.** `test_a_gateway_that_came_and_went_while_the_other_was_away_is_missed` in
`tests/cluster/test_known_issues.py`, an expected failure.
