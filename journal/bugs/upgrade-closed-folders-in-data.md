# An upgrade closed folders inside a `data` folder

Status: fixed

**Found by** a model tester.

**How it showed.** Under 0.3.0 a folder was added to `data`, and the server made only folders at its top. After the upgrade those had mode 0700.

**Cause.** Those releases did not record their `data` folders. One of root's that held only folders was taken for a mere way to others, and such ways are closed when they become visible.

**Fix.** A way is made in the same instant as what it leads to. So a folder counts as one only if it has a child with its own time of birth. Folders that an earlier upgrade closed stay closed, since nothing tells them from those that the server closed.

**Test.** `DataFoldersTest.OneInWhichTheServerHasMadeOnlyFoldersIsNoWay`.

**Cost.** None.
