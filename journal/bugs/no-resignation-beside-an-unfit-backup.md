# A primary whose entries reached nobody stayed while a backup was drained or rebuilding

Status: fixed

**Found by** a model's review of the first fix.

**How it showed.** With one backup drained, and large packets from the primary dropped, clients waited for ever.

**Cause.** The primary resigned only if both backups could take over. One that can is enough, with the other's vote.

**Fix.** It resigns if both count and one works. It then tells its peers that it stands back, so that a drained successor
does not hand straight back. Its patience returns to 800 ms once another has led for a while.

**Test.** `test_it_resigns_too_while_a_backup_could_not_take_over` in `tests/cluster/test_bad_paths.py`.

**Cost.** A replica that gave up is not `ready` for 10 s. The simulator showed why: where large frames passed on no path,
`status` said "protected" for half a second after each takeover.
