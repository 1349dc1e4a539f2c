# A neighbour's write destroyed a file that was being saved on a full volume

Status: fixed

**Found by** a model tester.

**How it showed.** One user opened a report with `O_TRUNC`, and another's upload tried again. Of 4,000,000 bytes, 303,104 were left.

**Cause.** What was cut was kept for the `data` folder, which all its users share.

**Fix.** It is kept for the inode, as a `Claim` in the volume. [The design](../saving-over.md) has the options.

**Wrong guesses and failed tries.** The earlier fix chose the folder on purpose, so that emptying an open log made room at once.

**Test.** `WayToSave` and `RandomCalls` in `tests/process/saving_test.cc`.

**Cost.** `truncate -s 0` gives others the room only after a minute. `rm` and `: > FILE` do so at once.
