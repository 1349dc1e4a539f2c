# `init` forms an empty group while its disks are in other machines

Status: open

**Found by** a model tester.

**How it shows.** A group's three state disks came back in other machines of the fleet. `init`, with no flag, founded the group anew, and clients found none of its files. The old folders stay on the disks. 0.7.0 formed nothing.

**Cause.** A machine no longer lists a replica whose record has another machine's address (`Ledger::recall_replicas`). So `place_and_form` and `require_no_files_of` find no holder, though every machine answers.

**How to avoid it.** While `status` names such a folder, run `init` only with `--group` for other groups. Put the disks back, or restore an image from `export --state`.

**Test.** `test_init_does_not_replace_a_group_whose_disks_are_in_other_machines` in `tests/cluster/test_known_issues_fleets.py`, an expected failure.
