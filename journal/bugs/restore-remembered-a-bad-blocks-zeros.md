# A restore remembered what it had found in a bad block's zeros

Status: fixed

**Found by** a review of the code.

**How it showed.** On a host that cannot trap `cpuid`, one replica is restored while a block of a library is bad on its disk, and the block is then mended. Each later mapping of that library
lacks its marks on that replica alone. So the server's memory differs there, and its `cpuid` gives the host's own answer.

**Cause.** A restore searches mapped code, and reads a bad block as zeros. The findings are cached for each file, unless the log says that the file has a lost block. A block that is bad on one disk
is not in the log.

**Fix.** The reader says whether it made anything up, and then the findings are not cached. Whether a file is a program at all is cached from zeros too. I first changed that as well,
but the next `fork` then needed a block that the server does not. It stays: a program that passes for none is only guarded more closely.

**Left.** The restored mapping itself keeps its marks, which are in the checkpoint. But a `cpuid` in that very block, in a function that no symbol or caller names, is not stepped through until the next restore.

**Test.** `LostMapping.ARestoreRemembersNothingOfABadBlocksZeros` in `tests/process`. On a host that traps `cpuid`, run it under `build/tests/old-kernel`.

**Cost.** A file with a bad block is searched again at each mapping.
