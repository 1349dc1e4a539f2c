# A large `fallocate` held up the whole server

Status: fixed

**Found by** a review of the code.

**How it showed.** `fallocate` wrote every zero on the server's thread, in one call, on all three replicas. A rebuild then copied the zeros.
The test found a second stall: cutting a sparse file of 1 PiB to five bytes took 110 s.

**Cause.** A block was either a hole or stored. And to learn whether a range's index is cold, the call looked up each MiB of it, holes included.

**Fix.** A *blank* block has the hash of zeros, and an address beyond the end of any file. So it is sound to all code that reads by address, and two replicas
agree whichever kind each has. Only its count is new, in the manifest: volume format 3. The index is still made, so ranges go in shares of 64 MiB, with
other threads in between. So do punching and truncating. At most 16 GiB of a range is looked up.

Zeros also held the room on the host's disk, which another group there could now take. So an unwritten file follows the count, in the background.

| Not built | Why |
|---|---|
| Shares alone | A server with one thread would still write 100 GB before it served anyone |
| Only a count of reserved blocks in the inode | It cannot say which holes have room, so a write elsewhere would use it up |
| One pointer for a whole blank subtree | Every reader of the tree would need a new case, to spare 4 MiB for each GiB |

`bench/table huge-file` allocates 100 GiB under the mean load. These are on four cores that all three replicas shared with other work.

| Share | Takes, s | The others' worst pause in each call, ms | Likewise, truncating it to 1 GiB |
|---|--:|--:|--:|
| 256 MiB | 1.7 to 2.7 | 41, 52, 122, 253, 1,099 | 30, 31, 88, 149 |
| 64 MiB, charged double | 9.8, 12.6 | 137, 302 | 63 |

So 100 ms is not shown. With large shares, the replicas' logs blamed the server's backlog, and not the disk; that is why they were made smaller. These runs are too few and
too noisy to say that it helped, and the pause of 1,099 ms was not traced.

**Test.** `LargeFile.*` and `BlankBlocks.*` in `tests/volume/growth_test.cc`, and `tests/process/large_files_test.cc`.

An independent model tester found that the first form of this never finished a truncation while another thread kept writing at the old end. Each share now goes on from the last.

**Cost.** Another thread can see such a call half done, where Linux would make a writer wait. A call that runs out of room midway keeps what it has, as on ext4.
