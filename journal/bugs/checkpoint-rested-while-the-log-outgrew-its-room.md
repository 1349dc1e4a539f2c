# A checkpoint rested while the log outgrew its room

Status: fixed

**Found by** the audit's hot parts.

**How it showed.** On busy disks a checkpoint took 45 to 60 s, and the log grew to 4.5 times `log_size`. A returning replica was not ready in a minute.

**Cause.** Each step waited behind a write of the log, and then rested for twice as long. It took up to five passes to give up chasing the server. And a pass followed the file's end, however fast that grew.

**Fix.** Once the log has outgrown its room there are no rests, and the first pass that gains too little is the last. A pass ends where the file did when it began.
On the same disks the log then stayed within 2.8 times its size.

**Tests.** `HurriesOnceTheLogHasOutgrownItsRoom` in `tests/replica/checkpointer_test.cc`, and `WriteBack.EndsThoughTheFileGrowsAsFast` in `tests/volume/block_cache_test.cc`.

**Cost.** Meanwhile the log has less of a saturated disk: 60 MB/s of 105, where it had 70.
