# `init` formed an empty group while its disks were in other machines

Status: fixed

**Found by** a model tester.

**How it showed.** A group's three state disks came back in other machines of the fleet. `init`, with no flag, founded the group anew, and clients found none of its files. The old folders stayed on the disks. 0.7.0 formed nothing.

**Cause.** A machine no longer listed a replica whose record had another machine's address. So `init` and `create` found no holder, though every machine answered.

**Fix.** A machine reports every state folder that has files and that it does not run. That also covers a folder whose record is damaged or missing. Unless its record shows it to be of a group that was given up, `init` and `create` refuse, and say how to go on.

**Test.** `test_init_does_not_replace_a_group_whose_disks_are_in_other_machines` in `tests/cluster/test_fleet_restores.py`.

**Cost.** A machine lists its folder for each `status`.
