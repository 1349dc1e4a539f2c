# A sector that cannot be read

**Problem.** A bad checksum in the log was mended from the peers, but EIO at the same place stopped
the replica at every start, with no file named. A preloaded `pread` showed the same for the label, the
claims, the manifest and the damage marker. Only the block files coped.

**Zeros are not enough.** Reading a lost sector as zeros lets each file's checksum do the rest, and
that is all that the small files need. In the log it would be wrong. A bad last frame counts as a torn
write, which nobody was told of, so the replica would vouch for a log that lacks an acknowledged entry.
And a segment whose first block is lost looks like a spare, though it may be the newest.

| Option | Verdict |
|---|---|
| Damage only where a live frame could have been | Saves a recovery when the sector is deep in a spare. But that file would be written again later, and the rule needs an argument for each place |
| Any lost sector in any segment is damage | Chosen. It costs one copy of the log's intact part. The file is set aside, so its sector is not used again |

A test loses each block of a log in turn, and the replica never takes what is left for whole.

**The manifest's two copies shared a sector.** A small volume's manifest is under 1 KiB, so the second
copy guarded against a flipped bit, and not against what disks really do. Each copy now fills whole
blocks. The padding is inside the body: outside, an older release would call the file damaged, and
replace it, instead of naming its version.

**EIO is not the only answer.** The log uses direct reads, and those pass on the block layer's own
code, which for a bad medium is ENODATA. That is from the kernel's `blk_errors` table, and was not
seen on a failing disk: all tests inject the error.

**A claims file is replaced**, not just skipped. Its record's number is used again, so a sector that
became readable later could have passed for the newer record.
