# A view could not read a file with a long access list

Status: fixed for the file's content. The list itself still cannot be shown

**Found by** an independent model tester.

**How it showed.** A file had 600 entries in its access list. Through a view, reading it gave E2BIG to everyone but its owner, even to root and to
users on the list. So a backup lacked the file. `getfacl` failed likewise.

**Cause.** Linux asks FUSE for a list with a buffer of one page, which holds 511 entries. It does so both to check access and for `getxattr`, and the two requests look alike.

**Fix.** For a check, the view answers with only the entries that concern the caller (`view/long_lists.cc`). Just before, it invalidates the inode, so that the
kernel does not keep that answer for anyone else. It tells a check from `getxattr` by the call that the thread is in, as `/proc` shows it, and by the name that it asks for, since reading other attributes makes checks too. In doubt it gives E2BIG as before.

A second reader noticed that `/proc` shows the wrong groups when an NFS server, overlayfs or io_uring asks. A dropped group entry could then let its members fall through to what others may do.
So entries that give a group less than others always stay, and over 500 of those give E2BIG. Kernel threads and rings count as readers of the list. That was read and unit-tested, not tried with NFS.

**Left.** `getfacl` and `tar --acls` still get E2BIG for that list. No answer of a FUSE server can hold it. `export` has it whole.

| Rejected without a try | Why |
|---|---|
| Show the first 511 entries | `getfacl` would succeed, and a backup would silently save a wrong list. One that has lost a denying entry lets that user in |
| Check all access in the view, without the kernel's lists | Since Linux 6.2 `getxattr` still has one page, and no name in a restricted folder could be cached |
| Refuse long lists in the volume | XFS takes them, and released volumes may have them |

**Test.** `tests/cluster/test_long_access_lists.py`, which failed before the fix, and `LongLists.*`. `test_a_long_list_is_shown` is expected to fail.

**Cost.** Each check of such a file is a request, and two reads in `/proc`. The cover service needs CAP_SYS_PTRACE.
