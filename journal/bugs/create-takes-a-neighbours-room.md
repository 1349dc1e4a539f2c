# `create` takes the room of a group that serves

Status: fixed

**Found by** a model tester.

**How it showed.** A group on disks of 800 MiB held 150 MiB, which was three quarters of its `df`. `create` put a group of 50 MiB on the same machines, and exited with 0 and no warning.
The first group's limit fell below what it held, and its users' saves got ENOSPC. The disks were two thirds free.

**Cause.** A new replica lowers the [share](../../docs/installing.md#disk-space) of each that is on its disk. `Ledger::capacity_for` and `init` ask only whether the newcomer fits.
Moves and repairs go by the same offer, so they can probably do this too, once they have reached two of a group's machines.

**Fix.** A machine works out how many bytes a newcomer may bring before a neighbour's room falls below its files. It refuses a move of more, and `init` imports no more. A repair does not ask, since a group with two copies comes first. Groups that grow afterwards still share the disk.

**Test.** `test_create_does_not_fill_another_groups_volume` in `tests/cluster/test_machines.py`.

**Cost.** An offer to a command measures each neighbour's folder.
