# `create` passes over the machine that has the files, and forms an empty group

Status: fixed

**Found by** a model tester.

**How it showed.** One machine had the files, and the others had the same folder, but empty. If that machine did not answer, `create` formed an empty group elsewhere, and exited with 0.
With no fault, it did the same if that machine lacked a second `data` folder. No line named the machine. The files stay on its disk, but a second `create` says that the group is already formed.

**Cause.** `sources_for` takes a silent machine for one without files, and falls back to any that has the folders. `Ledger::describe_sources` says nothing of a machine that lacks one folder, whatever the others hold.

**Fix.** A machine reports each folder. Without `--from`, `init` refuses if another machine has files in a folder that would begin empty, or if it finds no files and a machine is silent.

**Test.** `test_create_forms_no_empty_group_in_place_of_the_files` in `tests/cluster/test_machines.py`.

**Cost.** While a machine is down, an empty group takes `--from any`.
