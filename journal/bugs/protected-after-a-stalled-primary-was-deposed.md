# "Protected" just after a stalled primary was deposed

Status: fixed

**Found by** the simulator, in about one seed of 8,000.

**How it showed.** No large frame passed between the replicas, on a path that also lost segments. The backups deposed the primary. Its
successor committed its own small first entry, and for half a second all three were ready, though clients had waited 1.5 s.

**Cause.** A primary that resigns in such a standstill is not ready for 10 s, which covers that gap. But each lost beat
began its wait anew, so it was deposed before it had resigned.

**Fix.** A primary that is deposed after it has gone without a commit for longer than its patience stands back as if it had resigned.

**Test.** Seed 1320 on 433b2f3, which passed with the fix. Any change to a core steers a seed away, so it is not pinned.

**Cost.** Such a replica is not ready for 10 s, also if the standstill was its backups' fault.
