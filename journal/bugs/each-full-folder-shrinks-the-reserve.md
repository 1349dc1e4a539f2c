# Each folder that fills shrinks the room for the server's own files

Status: open

**Found by** reading the code.

**How it showed.** On a full volume, where a server's own files and its users' lie in one `data` folder and are all root's or all not, each folder at the top that fills takes most of what was left for the others.

**Cause.** Nothing in the calls tells the server's folder from one more filler. Any number of folders can be made, and the room that is held back is finite, so no rule leaves each a fixed amount. A `data` folder of its own for the server's files, or a quota, does tell them apart.

**Test.** `AnyNumberOfFullPartsLeaveRoomForAnother` in `tests/runtime/reserves_test.cc`, which is expected to fail.
