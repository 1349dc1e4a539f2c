# "Protected" while the backups can pass each other only small frames

Status: fixed

**Found by** reading, and then reproduced.

**How it shows.** The path between the two backups drops packets of over 1,400 bytes. `status` exits with 0, though after the primary's crash no larger entry could be committed.

**Cause.** [Readiness asks whether their links are up](protected-with-backups-apart.md). While the primary lives, nothing large need cross those.

**Fix.** Each backup sends the other one full packet of padding a second, on their idle data link, and asks its kernel whether that was acknowledged. After a second without, it is not ready.
The doubt lasts through redials, since a stuck link is dropped after 2 s and its small handshake gets through again. [The journal](../protected.md#a-narrow-path) has the options.

**Test.** `test_backups_that_can_pass_only_small_frames_protect_nothing` in `tests/cluster/test_protection.py`, which was an expected failure.

**Cost.** One packet and its acknowledgment each way, each second. Releases from 0.5.0 on already discard such padding.
