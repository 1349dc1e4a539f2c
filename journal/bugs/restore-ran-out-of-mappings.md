# Workers within the limit on mappings could never be restored
Status: fixed

**Found by** a model tester.

**How it showed.** Three workers each held 50,000 mappings, of 57,338 allowed, and one's differed from the others'. Every restore failed with "Cannot allocate memory".

**Cause.** A worker is forked from a mould that holds what its relatives share. For a while it has the mould's mappings and its own, and nothing bounded the mould's.

**Fix.** A mould stops growing at half of what the host allows beside the family's largest member.

**Test.** `UnlikeWorkers.WithManyMappingsAreRestored` in `tests/process`.

**Cost.** Beyond that, pages that relatives shared are restored once for each. With Debian's limit, that begins at about 12,000 mappings.
