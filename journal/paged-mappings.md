# Paging mapped files, without letting it show

**Problem.** The [first design](shared-file-mappings.md) copied a whole file into memory to map any
of it. Apache maps 4 MiB at a time, so it copied the file once for each window, and one large enough
file would have run all three machines out of memory. Stores were found by a slow sweep of hashes.
Random calls showed that two of those hashes differed after a restore. A store that the sweep had
not reached went into an export undigested, and under the file's old time. Private mappings were
copies, and missed later writes.

| `bench/download` | 100 MiB | 300 MiB | 1,000 MiB |
|---|---|---|---|
| 0.2.0: MiB read from the volume | 2,500 | 22,501 | 44,251 for the first 180 |
| Now | 100 | 301 | 1,004 |
| 0.2.0: most MiB in memory | 100 | 300 | 1,000 |
| Now | 6 | 16 | 8 |
| 0.2.0: seconds | 3.3 | 29 | stopped after 60 |
| Now, three runs | 0.4-0.9 | 2.2-2.3 | 5.9-10.3 |
| Without Understudy | 0.16 | 0.42 | 1.2 |

Times in this entry are from a shared machine, with up to three times more work than processors.

## Catching a touch

| Option | Why not, or why |
|---|---|
| Copy only the mapped range | Cures Apache alone. A database maps all of its file |
| `mprotect` | Each resident run is a host mapping, and a process may have 65,530 |
| Map the volume's block file | Blocks are scattered and move when rewritten, and nothing would check their hashes |
| A FUSE file behind the mapping | Needs `/dev/fuse`, which the packaged replica lacks, and the kernel would choose when stores are seen |
| Soft-dirty bits, or scanning the page map for written pages | The first is per process and optional, the second needs Linux 6.7. Neither loads a page |
| `userfaultfd` | Chosen. Its SIGBUS form needs no privilege and no second thread, and splits no mapping |

Only the last was built. The plan was missing faults and write protection. But protecting a range of
shared memory fills its page tables, 2 MiB for each GiB mapped. With minor faults as well, a process
reaches only the pages that it was shown, and only those need protecting. It also makes our own table
the truth about what is loaded, should the host fill in neighbours to make a huge page. Linux 6.1
cannot show and protect in one call, which is harmless since a carrier has one thread.

The price of needing no privilege is that a host call gets EFAULT for such a page. The runtime's own
copies simply fault like the server's. Only file reads, file writes, directory listings and restores
hand the server's memory to the volume, and they now go through a buffer. Loading a whole buffer
ahead would not do: one `write` may name 2 GiB, and a short `read` would fill holes that it never
reached.

Two traps were found by reading, before they cost anything. Shrinking the memfd takes private copies
of pages from every process, the frozen fork of a checkpoint included; so it never shrinks, and
truncation discards them process by process. And a fork or `mremap` silently ends the registration.

Host files up to 4 MiB are still copied whole. They are libraries, and are shared by all processes.

## What the digest sees

Replicas load, drop, protect and write back at different moments, and a restore forgets all of it.

| Option | |
|---|---|
| Replicate the set of writable pages, and digest each fault | Every bound and ageing rule becomes part of the log's meaning, and of the checkpoint |
| Hash everything before an export | 0.4 s for each GiB on all three servers, and checkpoints stay unchecked |
| Keep stores out of the volume until they are hashed | An export would lack acknowledged stores |
| Digest the net change of each entry | Chosen |

Each look at a page adds its new hash less its previous one to a sum. Looks in between cancel, so the
sum at the end of an entry depends only on the bytes before and after. If it is not zero, it enters
the digest and moves the modification time. All the rest is local policy, free to change. `stat`
settles the sum early, so a store shows in the time at once, as on Linux. A store that changes nothing
does not move it, where Linux's may.

The one fault that matters is a store into a hole, which takes a block or raises SIGBUS. A hole is
never left writable, so every replica takes that fault.

A store past the end of the file, within its last page, is kept with the mapping's saved state until
the size changes. Linux keeps it until write-back, which no replica could repeat.

## How long a page stays writable

A writable page costs a hash after each of its process's turns, and a protected one costs a fault at
its next store. I guessed 0.25 µs for the hash and 6 µs for the fault, and so left every page open for
16 idle turns (`f8a4e8b`). The hash of a cold page was nearer 1 µs, and with scattered stores hashing
and its look-ups were 40% of the time. Now a page stays open only if it was opened again soon after it
was closed (`d76a6d4`). Eight hot pages take 13 faults in 20,000 entries.

| `mapped-files-bench`, ms, two or three runs | 0.2.0 | Always open | Open if hot |
|---|---|---|---|
| `idle`: 20,000 entries, no store | 931-1,043 | 88-180 | 82-95 |
| `hot`: 8 pages | 733-797 | 178-229 | 114-422 |
| `warm`: 2 of 64 pages in each entry | 816-845 | 649-890 | 486-598 |
| `scattered`: 100,000 stores over 256 MiB | 889-1,013 | 4,258-4,964 | 1,969-2,479 |
| `read` 256 MiB | 650-759 | 580-666 | |
| `write` 256 MiB | 778-1,257 | 912-1,105 | |
| `fill` a sparse 256 MiB | 893-1,123 | 1,583-1,846 | |

So scattered stores, and stores into holes, are the losses. Each takes a fault, hashes and a write to
the volume, where 0.2.0 put off its work until the cut. That cut, with one byte changed in a 256 MiB
mapping, took 199 ms and now takes 2.7.

In profiles of `smbd` putting and getting small files, paging is about 6% of the runtime's time, and
the sweep was about 6%. The runtime's processor time, in ms, with both releases running side by side:

| Two runs | 0.2.0 | Now |
|---|---|---|
| `smbd`: put and get a small file | 2.6-2.7 | 2.7-2.8 |
| `smbd`: a new session | 7.0-8.5 | 10.0-11.5 |
| `pgbench`: a transaction | 2.0-2.3 | 2.0-2.1 |
| `pgbench`: a new connection | 12.5-13.0 | 13.5-15.2 |

A new process must register its mappings and be shown its pages. I did not separate that from the
release's other changes to a fork.

## How it was checked

`RandomMappings` in `tests/syscalls` mixes mappings of every kind with file calls, sockets and forks.
One case is compared with Linux, call by call. The other does what Linux leaves open, and is compared
with itself across restores. Both fail on 0.2.0 within three seeds. They pass 2,200
seeds each, half of them with a cache of 8 MiB and a volume of 2 MiB, and nine on Debian's own 6.1
kernel. They found nothing in the new code.
