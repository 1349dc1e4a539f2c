# A request that took down whole replicas kept the group down
Status: fixed

**Found** in the project's own earlier notes, and shown by an independent model tester.

**How it showed.** Where running out of memory ends all of a machine's processes together, as under `memory.oom.group`, one request killed the replicas over 150
times in 75 s, and the group never served. Nothing was lost.

**Cause.** Deaths were counted in the replica's memory, so a replica that died with its runtime never became a witness.

**Fix.** Storing the running entry and counting the lives that ended there would get an innocent process killed by two crashes in a long computation. So an end counts only on
evidence: at its last measurement the server was beyond [its grant](neighbour-got-the-server-killed.md), and larger than in the entry before. While that holds, the replica
keeps the death that it would report in a file, and its next process counts it. Three more things were needed:

- A new process was measured only from the end of its first entry, which a child that fills the machine never reaches. It is now measured as soon as it runs.
- A witness that replays at once is dead again before a leader has heard two. After two such ends it waits for up to 5 s.
- A new process reads old kills as news, which would have reset its count for ever. Only a kill that the last death did not know of does that now.

The kernel's count of OOM kills was the other evidence considered. It does not say whose fault they were, and a container's is new at each start.

**Ends without evidence.** A limit that the replica cannot read, or an abort in its own code at one entry, leaves none. The group then stayed down, and no replica lived long enough for `restart --force`.
The replica now makes an experiment. After three ends in a row during its replay, it first waits with no runtime, for 2, 4 and then 8 s. Crashes that have another cause also come then, which resets the count.
If it outlives each wait and never the replay, the sixth and seventh ends count as deaths. It can then copy a checkpoint from a peer that got past, or be a witness for a kill, and `status` and `restart --force` reach it.

**What is left.** A kill changes what the server does, and not what the replica reads. If its own code aborted on an entry's bytes alone, it would abort again. No such entry is known, and `export --state` is the way out.

**Tests.** `test_a_request_that_takes_down_whole_replicas_is_got_past` and `test_a_request_that_ends_whole_replicas_without_evidence_is_got_past` in `tests/cluster/test_deaths_memory.py`, and the simulator's poison of whole replicas.
The expected failure of that name ended replicas at 80 MiB on machines that had a thousand times as much, which nothing can tell from crashes. It now gives them 400 MiB and ends them at 330,
and `test_crashes_during_a_request_that_fits_kill_nothing` holds the old pattern to the opposite result.

**Cost.** One thread in each replica, and small unsynced writes while the server grows beyond its grant. Two crashes of two replicas in just that state, with no progress between, get the process killed.
A replica that has crashed three times in a row in its replay starts up to 8 s later.

Any seven crashes inside one long computation did so too, until the replica came to [watch what the server was doing](crashes-got-an-innocent-request-killed.md).
