# `create` takes the room of a group that serves

Status: open

**Found by** a model tester.

**How it shows.** A group on disks of 800 MiB held 150 MiB, which was three quarters of its `df`. `create` put a group of 50 MiB on the same machines, and exited with 0 and no warning.
The first group's limit fell below what it held, and its users' saves got ENOSPC. The disks were two thirds free.

**Cause.** A new replica lowers the [share](../../docs/installing.md#disk-space) of each that is on its disk. `Ledger::capacity_for` and `init` ask only whether the newcomer fits.
Moves and repairs go by the same offer, so they can probably do this too, once they have reached two of a group's machines.

**How to avoid it.** Look at `status` after each `create`. Put the new group on other machines, or add disk space.

**Test.** `test_create_does_not_fill_another_groups_volume` in `tests/cluster/test_known_issues_tools.py`, an expected failure.
