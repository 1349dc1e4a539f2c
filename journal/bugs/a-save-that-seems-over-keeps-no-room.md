# On full disks, a refused save can lose a file that they cannot hold twice

Status: open for files of over an eighth of the disks' room. Fixed for the others

**Found by** the fix of [three kinds of save](three-kinds-of-save-keep-no-room.md).

**How it showed.** A save that empties and closes its file makes the very calls of someone who makes room. 0.6.0 lent the room to others, and lost the file if they had filled its quota meanwhile,
if it paused for too long, or if it filled a large sparse file.

**Fix.** [The old version is kept](../old-versions.md), and rescued when the file is refused room.

**What is left.** Old versions use the room between the volume's limit and its ceiling. Where the disks set the limit, that is an eighth of their room, less what is already rescued.
A larger file on full disks keeps only its room, and only while it is open. It is lost if its save grows, or if it is closed and others take the room. So is a file whose save returns after an hour.

| Tried, on paper | Why it fails |
|---|---|
| Count the old version as used for its hour | Emptying a log that has filled the disks would free nothing for an hour |
| Refuse to empty such a file | A save of the same length, which works, would be refused, and so would making room |

The blocks do not exist twice. `status` names such a file when it is emptied while open, and again if it is refused.

**Test.** `HasAVersionThatTheDisksCannotHoldTwice` in `tests/process/rescue_test.cc`, which is expected to fail.
