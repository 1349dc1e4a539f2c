# Six file calls differed from Linux or from the manual

Status: fixed

**Found by** independent model testers; the last by reading.

| What showed | Cause | Fix |
|---|---|---|
| `fchmod`, `fchown` and `futimens` gave EROFS on a host file in `/tmp` | A descriptor had no folder or name, so the file could not be copied up | The overlay finds the name under which that same file shows through |
| A host file that kept growing gave ESTALE | Every piece had to match the first one's size and change time | The fourth try accepts pieces of the same file if it is longer. Not the first try, since `stat` cannot tell growth from a rewrite |
| A program that was open for writing could be run | Only the reverse was checked | Files count their writers. That of `memfd_create` is not one, as on Linux |
| A host file with the key beyond its first piece gave ESTALE, not EACCES | Any error of a later piece was taken for a change | The error is passed on |
| A Unix socket ignored the umask under a default access list, and let another user in | The list replaces the umask for files, but `bind` applies it first | So does ours |
| `protected_symlinks` applied to every link of a path | Linux applies it only to the last | So does ours |

**Tests.** The first, second and fourth are in `test_host_files.py`. The others are in `permission_test.cc`, which
compares with Linux.

**Cost.** A call on a host file's descriptor that may change it looks through the scratch folders. Not measured.
