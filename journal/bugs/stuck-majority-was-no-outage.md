# With two disks stuck, new connections hung and sessions expired

Status: fixed

**Found by** an independent model tester.

**How it showed.** One machine was down and the other backup's disk hung for 10 s. `connect` hung, `status` said
"serving", and the server expired a session whose client was only waiting for its answer.

**Cause.** A follower with a stuck disk still beats, so the primary stayed. It ran the clock and told the gateways that
it served, without asking whether anything was committed.

**Fix.** Once commits have stood still for a second, the primary stops the clock and tells the gateways that nobody
serves, so they refuse newcomers 1.5 s later. A large entry gets a second more for each MB, since a narrow path is no outage.

**Test.** `test_a_majority_that_commits_nothing_refuses_newcomers_and_stops_the_clock` in `tests/cluster/test_outages.py`.

**Cost.** Two disks that each take over 2.5 s for a write have newcomers refused meanwhile.
