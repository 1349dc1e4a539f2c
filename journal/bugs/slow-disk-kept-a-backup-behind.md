# A backup whose disk is a little slow stays behind for good

Status: open

**Found by** the audit's hot parts.

**How it shows.** A rebuilt replica stays a second behind, and never becomes ready.

**Cause.** The only help for a laggard is to rest the primary's server for a quarter of the time. Uploads leave it idle for longer anyway.

**Tried.** Input was [rationed](../input-ration.md) to 85% of what the laggard ran, and to no less than two thirds of the load. A model tester showed that this took a few KB/s of log for the backup's capacity:
beside a busy server, a request of 1 MB took 8.7 s. It was undone. It should apply only while the backup's log is behind, and not only its server.

**Test.** `simulation_slow_disk` is the expected failure. A backup whose disk takes four fifths of the uploads copies a checkpoint every 11 s, and is ready only for moments after each.
