# After a roll from 0.5.0, two runtimes died at every checkpoint

Status: fixed, before any release had it

**Found by** a model tester, who rolled a group from 0.5.0 to the fixes that had missed that release. About every 20 s two runtimes died with "bytes are left over".

**Cause.** `Appointment` and `BeginSweep` had a new field under the old versions. No test could see it: the recorded layouts were of that later commit, and the gate rolled only to a stand-in made from the same tree.

**Fix.** Both fields are `Since<6>`. The layouts and state folders of 0.5.0 are recorded from the release itself.

**Tests.** `formats_test`, `test_kept_states.py`, and `test_rolling.py::test_a_file_server_under_load_rolls_from_a_release_through_faults`.

**Cost.** The gate builds one more release.
