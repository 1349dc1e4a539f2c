# On a last disk, one bad block cost a rescue every write since the checkpoint

Status: fixed

**Found by** a model's review of the code.

**How it showed.** If the server had read that block since the checkpoint, `export --state --skip-damaged` failed, and only `--checkpoint-only` was left.

**Cause.** The replay was all or nothing.

**Fix.** With `--skip-damaged` it keeps all entries before the one that needs the block, and says where it stopped.

**Left.** No later entry can be run. What the server did from there on depends on bytes that nobody has.

**Test.** `test_a_bad_block_costs_no_write_from_before_the_server_read_it` in `tests/cluster/test_rescue.py`.
