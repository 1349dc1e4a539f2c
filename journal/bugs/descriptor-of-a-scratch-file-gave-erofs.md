# A host file in a scratch folder could not always be changed through its descriptor

Status: fixed

**Found by** an independent model tester, who saw one `fchmod` give EROFS and kept no case. Reading found two ways there, and both reproduce.

**How it showed.** The server opened a host file in `/tmp` for reading. Linux allows all of these, and they gave EROFS or EXDEV:

- `fchmod`, once the file had been removed or replaced, by the server or on the host;
- `chmod`, `open` for writing or `link` through `/proc/self/fd`, and so glibc's `lchmod`. `AT_EMPTY_PATH` takes the same road.

**Cause.** Changing a host file copies it into the volume, which needed a folder and a name. [An earlier fix](file-calls-differed-from-linux.md)
looked for those only in the calls that take a plain descriptor, and gave up if the name was gone.

**Fix.** The search is now where every change passes, in `writable_node`. A file that has no name left is copied to an inode without one,
which lasts while it is open.

**Rejected without a try.** Finding the name whenever a descriptor is resolved would put the search into every `fstat`.

**Test.** `tests/cluster/test_host_descriptors.py`, which failed before the fix.

**Cost.** None. `fgetxattr` and `flistxattr` no longer search.
