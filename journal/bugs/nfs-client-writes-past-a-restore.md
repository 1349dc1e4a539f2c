# An NFS client wrote on past what a restore or `trust` had lost

Status: fixed

**Found by** a model tester for `init --image`, beside [the same after a promotion](nfs-client-keeps-its-lock-through-a-promotion.md), and by reading for `trust`.

**How it showed.** A program held a lock on a ledger, and synced the records A and B. An image from between the two was restored. The program then synced C, no call failed, and the server had A, zeros and C.

**Cause.** Both kept every file handle, so the client saw only a restart.

**Fix.** The seal of a handle has a *generation*, unless it is a directory's. A restore draws a new one. So does the runtime whenever the group overrules what clients may have seen, which is at `trust` and at a `restart --force` in a dispute.
An open file then gives ESTALE. The mount and its listings stay valid, and the client finds each file again by its name.

| Rejected | Why |
|---|---|
| A new key, as at a promotion | Every client would have to mount again |
| Refusing only writes through an old handle | A file would have two handles, which an NFS server caches as two files |
| Keeping handles unless writes were lost | An image does not know what came after it. `--keep-file-handles` takes the operator's word |

**Test.** `test_an_nfs_client_learns_that_its_write_was_lost` in `tests/cluster/test_known_issues_tools.py`, with Linux's client. `test_each_restore_ends_the_handles_of_files_and_keeps_those_of_folders` and `test_trust_ends_the_handles_of_files_and_keeps_those_of_folders` in `tests/cluster/test_file_handles.py`.

**Cost.** NFS clients' programs must open their files again, also after a `trust` that happened to lose nothing. A server that still has an earlier runtime keeps its handles through `trust`. Sealing a file's handle reads the root's attributes once more.
