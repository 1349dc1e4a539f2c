# A fleet cannot go back from its far copy

Status: open

**Found by** a model tester.

**How it shows.** The first site was a fleet, and the operator followed [the way back](../../docs/far-copy.md#go-back). Every command succeeded. The promoted replica then refused to start, since its folder "is of another group", and the group stayed down. 0.7.0 served.

**Cause.** `promote` draws a new id for the group, and a placed replica now runs only the group of its founding (`Process::Process`). Neither `--adopt` nor `promote` looks at the machine's record.

**How to avoid it.** Go back through an image: `export --image`, and then [restore it](../../docs/fleet.md#tasks-that-end-a-groups-connections).

**Test.** `test_a_fleet_runs_a_folder_that_was_promoted_in_it` in `tests/cluster/test_known_issues_fleets.py`, an expected failure.
