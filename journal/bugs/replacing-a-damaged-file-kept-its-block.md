# Replacing a damaged file kept its bad block

Status: fixed

**Found by** a model tester.

**How it showed.** The scrub reported a block that was bad on all three disks. The file was saved over, as the manual advises, but the reports went on, and replicas left service for rebuilds that could not cure it.

**Cause.** Only a block that the server had tried to read was logged as lost, so this one moved to the file's old version.

**Fix.** A file's block that the scrub cannot mend is examined like one that a read has met, and logged if no replica has it. An old version that holds a lost block is dropped.

**Test.** `test_replacing_a_file_ends_damage_that_nothing_has_read` in `tests/cluster/test_lost_blocks.py`.

**Cost.** While a block is logged as lost, copies share no blocks. A block that clones share, or that is in a mapped file, is still logged only once it is read.
