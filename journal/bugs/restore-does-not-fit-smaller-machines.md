# After the machines' memory was lowered, no replica could restore the server

Status: fixed

**Found** in the project's own notes; an independent model tester reproduced it.

**How it showed.** A server of 200 MiB confirmed 20 synced records, and all three machines returned with 160 MiB. Every restore met the OOM killer. The writes since the
checkpoint exist only as input in the log, so a forced restart lost them.

**Cause.** A restore needed all of the server's memory at once, though a replay seldom writes much of it.

**Fix.** If a process's pages would leave the machine less than an eighth free, the restore writes them to a nameless file in the state folder and maps that privately
(`checkpoint/overflow.h`). The host may drop such a page until the server writes to it. The server's regions do not change, so it cannot tell. Three things must know: a checkpoint
saves these pages though the host calls them a file's, `MADV_DONTNEED` maps zeros over them, and an error in reading one is the machine's failure and no signal for the server.

Mapping the volume's own file would save the copy, but its blocks are scattered and are reused after the next checkpoint. A shared mapping would let written pages go too,
but a fork would no longer freeze it. Neither was built.

**What it does not cover.** Shared memory, pages that forked processes share, stacks, and whatever the replay itself writes must still fit. So a server that grew into the
OOM killer since its last checkpoint is helped only by the room that the rest makes.

**Test.** `tests/cluster/test_smaller_machines.py`.

**Cost.** Disk space for that memory, until the runtime next starts, and a disk read for each page that was dropped; not measured. The pages in the file have no checksums, so
only the digests would find one that rots. A restore that fits reads the machine's free memory once for each process.
