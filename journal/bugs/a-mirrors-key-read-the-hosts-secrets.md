# A mirror's key read the hosts' secrets

Status: fixed

**Found by** a model tester.

**How it showed.** A host file of mode 600, which the server had read, lay in the far copy in plain text.

**Cause.** Host files and memfds are nameless inodes in the files' store, and a source left out only the attachments.

**Fix.** A source offers a mirror a tree without those inodes' content. [The design](../far-copy-damage.md#how-are-host-files-left-out) has the options.

**Left.** Rounds that were taken earlier keep such files until they are dropped. If the source cannot read an inode's record, it gives that inode, since a snapshot may need it.

**Test.** `Rounds.NoneHasAHostsFileAndEachCountsItsOwnBlocks` in `tests/volume/rounds_test.cc`.

**Cost.** Each of a mirror's links has the source read those files' index blocks once.
