# A move missed a save that opened its file twice, and reported a finished one

Status: fixed

**Found by** a model tester.

**How it showed.** A file was emptied through one opening and written through another. A move cut it short without a word, and deleted its old version. An NFS save that had ended 10 s before was reported as cut, and its outdated version rescued.

**Cause.** The move went by the room that is kept for a file, which ends with the first close, and which Ganesha never ends.

**Fix.** It asks the records of saves. One is under way while its saver has it open, or for 4 s after its last change, or for 40 s if it is short and still open or empty. An NFS server's descriptors count only for the 40 s.

**Test.** `HasTheVersionOfEachSaveThatAMoveCutsShort` in `tests/process/rescue_test.cc`.

**Cost.** A save that left a shorter file in the last 4 s is reported too. One over NFS that has paused for longer than those times is still missed.
