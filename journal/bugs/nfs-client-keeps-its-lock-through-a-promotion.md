# An NFS client keeps its lock through a promotion, and writes on past what was lost

Status: open

**Found by** a model tester.

**How it shows.** A program on Linux's NFS client held a lock on a ledger, and synced the records A and B. A round from between the two was promoted at the same address. The program then synced C, and no call failed.
It read A, B and C from its cache, while the server had A, zeros and C. The manual and `promote` both say that all locks are gone.

**Cause.** A round has Ganesha's list of clients, which is in `data`, and the key that seals file handles. `Rounds::go_back_to` keeps both. So the client sees only a restart: it reclaims its lock in the grace period, and keeps
its offset and its cached pages. A client also kept its lock through `init --image`, so an older image probably does the same.

**How to avoid it.** Stop the clients' programs and mount the share again before you send them to the promoted group, or give that group another address.

**Test.** `test_an_nfs_client_learns_that_a_promotion_lost_its_write` in `tests/cluster/test_known_issues_tools.py`, a slow expected failure.
