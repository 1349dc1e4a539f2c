# An NFS client kept its lock through a promotion, and wrote on past what was lost

Status: fixed

**Found by** a model tester.

**How it showed.** A program on Linux's NFS client held a lock on a ledger, and synced the records A and B. A round from between the two was promoted at the same address. The program then synced C, and no call failed.
It read A, B and C from its cache, while the server had A, zeros and C. The manual and `promote` both say that all locks are gone.

**Cause.** A round has Ganesha's list of clients, which is in `data`, and the key that seals file handles. The promotion kept both. So the client saw only a restart: it reclaimed its lock in the grace period, and kept
its offset and its cached pages.

**Fix.** A promotion draws a new key, so every old handle gives ESTALE. Removing Ganesha's list would have needed knowledge of one server, and would not have stopped a client that appends without a lock. At first a damaged key barred the promotion, even with `--skip-damaged` (`Rounds.GoingBackToOneNeedsNoHandleKey`).

`init --image` and `trust` [had the same fault](nfs-client-writes-past-a-restore.md).

**Test.** `Rounds.GoingBackToOneEndsAllFileHandles` in `tests/volume`, and `test_an_nfs_client_learns_that_its_write_was_lost` in `tests/cluster/test_known_issues_tools.py`.

**Cost.** NFS clients must mount again, also after the way back, which loses nothing.
