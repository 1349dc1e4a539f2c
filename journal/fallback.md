# What a replica keeps while it is rebuilt

**Problem.** A replica that is far behind begins its log again at the leader's, so that it counts towards commits at once. Until its copy ends,
[its disk could start no group](bugs/a-disk-in-mid-rebuild-is-not-enough.md). A repair should never make a disk worth less.

| Option | What is lost with the other two disks | Against it |
|---|---|---|
| Keep the old log, and take no entries until the copy ends | Nothing more than if it had stayed down | A crash beside a laggard stalls clients for a whole copy |
| Run the old log and cut a checkpoint first | The same | The same stall, for a restore, a replay and a cut |
| Let `trust` start from the old checkpoint alone | All since that checkpoint. In a quiet group that can be every write | |
| Move the old log to a folder of its own | Nothing more | A second open log, and renames and syncs in the middle of a failover |
| **Do not reuse the segments that continue the checkpoint** | Nothing more, while the log has room | |

Only the last was built. It needs no new record: entries are chained, so the code that gleans a damaged log finds them again, and 0.5.0 takes the files for trimmed ones.

The kept segments give way to the live log, so that no bound on disk space changes. By then the rebuild has passed over far more than they hold.

**Falling back is the operator's decision.** The entries between the old log's end and the new one's start were confirmed, and are on no disk within reach. To serve by itself
would break promise 1, so the group stalls. That is also so if a second replica has an older state and the third is only away. The log that falls back keeps its former end as a
borrowed floor, so an interrupted `trust` leaves the group stalled.
