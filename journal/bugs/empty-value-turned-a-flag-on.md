# An empty value turned a flag on

Status: fixed

**Found by** a model tester, as a lead.

**How it showed.** `--force=` and `--accept-data-loss=`, as a script's unset variable gives them, counted as consent. `--group=` took the next word.

**Cause.** CLI11 drops an empty value after `=` before any check sees it.

**Fix.** Such a word gets the null byte that guards others from CLI11, so the refusal of empty values applies.

**Test.** `test_a_mistake_is_explained` in `tests/cluster/test_mistakes.py`.

**Cost.** None.
