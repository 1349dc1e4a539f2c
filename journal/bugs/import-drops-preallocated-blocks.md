# `init` dropped preallocated blocks, so overwriting them failed on a full volume

Status: fixed

**Found by** an independent model tester.

**How it showed.** A journal of 8 MiB was made with `posix_fallocate` before `init`. The server saw it with no blocks, and once the volume was full,
a write inside it gave ENOSPC.

**Cause.** The import followed `SEEK_DATA`, to which unwritten extents are holes. Exports and images kept the volume's reserved blocks within a file,
which are stored as zeros, but dropped those past its end, from `FALLOC_FL_KEEP_SIZE`.

**Fix.** If the host counts more blocks than were copied, the import lists the unwritten extents with FIEMAP, and reserves them. Where there is
no FIEMAP, as on tmpfs or NFS, a file whose blocks cover its size is reserved whole; less than that cannot be located. Images keep the blocks past the end, and so
do exports, if the target can reserve them.

**Test.** `ImportExport.KeepsReservedBlocks` in `tests/volume/import_export_test.cc`.

**Cost.** Such files take their full room in the volume.
