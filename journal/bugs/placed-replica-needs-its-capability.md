# A fleet's replica cannot start without its capability

Status: open

**Found by** a model tester.

**How it shows.** The replica's unit says that `CAP_DAC_READ_SEARCH` may be removed. In a fleet, a replica without it ran under 0.7.0, and now ends at its start: it cannot open `.machine/applied`.

**Cause.** [That file was closed](applied-file-is-open-to-every-user.md) to all but the machine's service, and a replica reads its settings there.

**How to avoid it.** Give the capability back before the roll.

**Test.** `test_a_placed_replica_starts_without_the_right_to_read_any_file` in `tests/cluster/test_known_issues_fleets.py`, an expected failure.
