# No export got past a computation at the log's end
Status: fixed

**Found by** a model tester.

**How it showed.** A command looped, and all three replicas stopped before `computation_limit`. `export --state` failed on each after 60 s, and `--checkpoint-only` lacked the confirmed files.

**Cause.** The export killed the server only if the runtime died.

**Fix.** After 60 s without progress, beyond the last output, it kills that process there, as the group would have. In an earlier entry it waits on, since the group got through that one. It used to fail there too.

**Elsewhere.** The same goes for a server that spins, and for [a call that does not return](../endless-calls.md). An export from a running group still needs a checkpoint, and so a server that runs.

**Test.** `test_an_export_gets_past_what_does_not_end` in `tests/cluster/test_endless_calls.py`.

**Cost.** A replay that has diverged into a spin before the last output now warns every minute, where it used to fail.
