# inotify reported a write under another of the file's names
Status: fixed

**Found by** a model tester.

**How it showed.** `in/x` was open for writing, and had a hard link `keep/y`. After a `stat` of that link, the watcher of `keep` heard of the write
and the close, and the watcher of `in` heard nothing.

**Cause.** An inode has one node, which knew only the name that was last looked up. `/proc/self/fd` showed that name too.

**Fix.** The node keeps the name of each opening, and follows renames there. A call on a descriptor uses that one's.

**Test.** `Watches.AnOpenFileKeepsItsOwnOfSeveralNames` in `tests/syscalls/watch_test.cc`.

**Cost.** A small allocation for each `open`, and a look-up and a copy of the name for each read and write.
