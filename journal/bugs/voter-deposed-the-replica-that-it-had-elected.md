# A voter deposed the replica that it had just elected

Status: fixed

**Found by** the simulator, at 5% loss, in two seeds of 8,000 that missed 1.5 s.

**Cause.** A candidate's request was lost and sent again. Meanwhile its peer learned of the epoch from a gateway, tired of waiting and asked for a pre-vote.
The request and that pre-vote then arrived together, so it voted and stood in the same moment. Each further election risked another loss.

**Fix.** A vote closes the voter's own trial, and starts its wait anew, as in Raft.

**Test.** `ARequestForVotesThatIsHeldUpCostsNoSecondElection` in `tests/log/node_test.cc`.

**Cost.** None.
