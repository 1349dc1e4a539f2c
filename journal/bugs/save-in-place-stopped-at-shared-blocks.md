# `scp` over a partly shared file left neither version

Status: fixed

**Found by** a model tester.

**How it showed.** On a full volume, `scp` overwrote the 2 MiB that had changed since a snapshot, and then failed.

**Cause.** It opens the file without `O_TRUNC`, so nothing was checked or claimed.

**Fix.** Once a write-only descriptor has overwritten the file's start, its shared blocks may be copied up to the [ceiling](../saving-over.md#how-loans-are-bounded). [A later fix](save-in-place-left-neither-version.md) covers other descriptors.

**Wrong guesses and failed tries.** The first fix made the claim after the first write, and only for a file that was shared by then. A model tester lost files both ways. The 1 MiB that a claim may copy after each snapshot also took such a writer past the ceiling, and now ends there. Refusing the first write unless the whole file fits was not built: it would refuse a change to a disk image's first sector.

**Test.** `ASaveInPlace*` in `tests/process/saving_test.cc`.

**Cost.** The volume may pass its limit by those copies.
