# Shared mappings as a whole copy in memory: the first design

0.2.0 worked as described here. [Paging](paged-mappings.md) has replaced the copy, the filling of
holes and the sweep. The last three sections still hold.

**Problem.** Samba keeps its locks and sessions in files that all its processes map. The volume is a
tree of checksummed blocks, so it has no host file to map. And replicas cut checkpoints at different
times, so nothing that a cut does may be visible to the server.

## Design

A mapped file gets one memfd, which all its mappers map. While it exists, `read` comes from it and
`write` goes to both it and the volume, so sizes, times and ENOSPC stay the volume's business. At a
cut, and when the last mapping ends, blocks that differ are written to the volume. An export or a
rebuilt replica then needs nothing special.

Writing back could show in three ways: the modification time, the file's block count, and the free
space. So it leaves times alone, and a file's holes are filled at the moment it can first be stored
to, which is the same on every replica. A case compares `fstat` across checkpoints.

Two other designs were not built. Saving the pages as process memory would leave the file stale in an
export. Write-protecting them to find what changed needs faults handled in every process, and would
only pay for mappings far larger than Samba's.

## Cost

The comparison runs while the server waits. With one byte changed in a 256 MiB mapping, the cut took
137 ms, against 0.9 ms with a one-byte file. With 200 `smbd` clients it took 2.6 and 3.5 ms of cuts
that lasted 46 and 94 ms (a busy machine, timed with a temporary patch).

The first version filled and compared any file mapped shared through a writable descriptor. That
figure showed the mistake: databases such as LMDB and SQLite map read-only through such a descriptor,
and would have paid half a second per GiB for nothing. Now it starts with `PROT_WRITE`, from `mmap` or
`mprotect`.

## Stores that nobody saw

At first stores were in no digest, and never moved the file's time. So a nondeterministic server could
leave a different file on each replica in silence, and a backup tool that goes by size and time would
skip a file that had changed.

Hashing at a cut is no use, since replicas cut at different entries. Write-protecting the pages would
be exact, but was again left unbuilt: besides faults in every process, it needs the runtime's own
writes to the server's memory to be caught. Instead each 16 KiB slice has a remembered hash, and is
hashed again at points that follow from the log: in a sweep after entries, at `msync`, and when the
last mapping ends. Each hash enters the digest, and a changed one moves the time. `write`, `truncate`
and `utimensat` refresh the hashes without moving it, or a time that the server had set would be
overwritten later.

The second run of `understudy check`, for a program that fills a 256 MiB mapping, sleeps through
20,000 entries and unmaps it. Each cell is three runs, alternating with the first row's program.

| | ms | With no sleeps |
|---|---|---|
| No hashing | 770-838 (six runs) | 756-868 |
| 64 KiB swept after every entry (`6cc36f3`) | 1,383-1,525 | 886-942 |
| The same, at most every 2 ms | 895-965 | |

I had estimated 10 µs an entry, and it was 27. Hence the pacing, at the price that a sweep covers at
most 32 MiB a second, and nothing while the group is idle. A difference that lies unfound that long
still cannot reach a client, because output is digested.

It can reach an export, which then has one replica's bytes where another's differ. Both agree with
all output up to the export's entry. Two cures were weighed, and neither built. A log entry that has
every mapping hashed, with the cut right after it, would stop all three servers for about 0.4 s per
GiB at each export (from the 27 µs above). Cutting two replicas at one entry and comparing them reads
the volume twice, and gives no backup while only one replica is sound.

Looking for other changes that the digest missed found many: it had each call's number and result,
but not the new name of a rename or link, a link's target, a mode, an owner, a time, an attribute's
name or the range of `fallocate`. All are in it now.

## Abandoning a thread that spins on a mapping

`understudy restart` ends a spinning server at a logged count of calls. A replica that hears of it
beforehand stops at that call; one that is already spinning stops wherever the signal finds it. Private
memory dies with the server, but a mapped file does not. In a test that stores a counter in a loop, the
file kept whatever count had been reached.

With stores digested this would be found, and the backups rebuilt. But no replay could then match the
logged digest, so a power loss before the next checkpoint would stall the group. The runtime already
had the cure for a server that runs past such a point: it fails, and starts again from its checkpoint,
now knowing where to stop. A spinning process with writable shared memory takes that path. It costs
one replay on each replica, during a restart that ends every connection anyway.

## Samba

I expected the mapped files and robust mutexes to be what limited `smbd`. It came through a crash, a
rebuild and a second crash with 200 clients on the first run. The limit was the number of processes:
a cut forked each of them while the server waited, for 177 ms with 200 clients and 1,750 ms with
1,000. Once each process was frozen only when next used, that became 105 ms and 449 ms (single runs
on an overloaded machine).

## Paths

With 1,000 files in a folder, `stat` took 3.9 µs against Linux's 1.3. I had blamed the node that the
runtime allocates for each name. The profile showed instead the volume decoding a directory block
entry by entry. A small cache of recent names there, which holds no replicated state, brought it to
0.7 µs.
