# Ctrl-C did not stop `init`

Status: fixed

**Found by** a model tester.

**How it showed.** In a restore, the operator forgot `--image` and pressed Ctrl-C. The group was formed from the stale files anyway.

**Cause.** The replica imports by itself, and did not notice that its caller had gone.

**Fix.** It then stops reading the host's files, and takes the volume away. An image is copied to its end first.

**Test.** `test_an_interrupted_init_forms_nothing` in `tests/cluster/test_init_mishaps.py`.

**Cost.** A broken link also ends a long import.
