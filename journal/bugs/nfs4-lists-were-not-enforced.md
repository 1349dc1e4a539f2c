# Imported NFSv4 access lists were not enforced

Status: fixed

**Found by** reading the code.

**How it showed.** `init` from an NFS mount stored `system.nfs4_acl`, and nothing read it. A user whom it denied would get what the mode allows.

**Cause.** The import keeps every attribute, and the runtime knows only POSIX lists.

**Fix.** `init` refuses a file whose list names a user or a group, and says what to do. Other lists say no more than the mode.

**Test.** `Nfs4Lists.AreRefusedIfTheyNameSomeone` in `tests/volume`. No real NFS mount was tried.

**Cost.** Such files must be given POSIX lists first.
