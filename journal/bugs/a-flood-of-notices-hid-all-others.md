# After 200 notices, no limit or refusal was reported

Status: fixed

**Found by** a model tester. ngircd asks each client's host for its ident, and each refusal left a notice. After 210 addresses, neither `status` nor the logs told of an ENOMEM or a refused write.

**Cause.** One limit held for all notices.

**Fix.** Each wording has its own limit of 200, and the last notice of a kind says that more are left out. The number of wordings is fixed, so memory stays bounded.
`status` shows the last 32, and the log has all.

**Test.** `Notices.AFloodOfOneKindHidesNoOther`.
