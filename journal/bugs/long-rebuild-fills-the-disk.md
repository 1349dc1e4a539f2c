# During a long rebuild the new replica's log grew until its disk was full

Status: fixed

**Found by** the project's own earlier tests.

**Cause.** A replica stores the live log while it copies a checkpoint, and could trim nothing until it had one. That held
for every copy, also of a replica that had diverged or was skipping ahead.

**Fix.** `LogBound` drops the log at `log_size`, as far as both peers say that their disks hold it. The copy then does not
join the log, and another fetches what has changed. Each copy that comes too late doubles the room, up to a third of
the free space, so that a rebuild under heavy input still ends. While a peer is away, this log may be the second copy of
an entry. Then nothing is dropped, and at that limit the replica takes no more entries until its copy is done.

**Tried.** A limit of twice `log_size`: in one simulator seed of 600, every copy came too late. In
another, the wish for a checkpoint moved on with each drop, faster than the source could write one; it now stands. In a third, the
log was dropped while no peer could cut, and the coroner then waited for ever for this replica to try. Now nothing is dropped
for such peers, and a replica that awaits a cut is not waited for. Going by the peers'
checkpoints instead of their logs was not built: a peer with a large disk may put its cut off for 16 GiB.

**Test.** `tests/replica/log_bound_test.cc`, and `test_a_replica_that_waits_for_a_copy_keeps_a_bounded_log` in
`tests/cluster/test_log_room.py`.

**Cost.** A long rebuild takes at least one more round of copying.
