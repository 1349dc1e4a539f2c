# Joining a namespace by the manual voided a server's access lists

Status: fixed

**Found by** a model tester.

**How it showed.** `namespace settings` told an existing group to take its own name as `host_name`. A user was then refused her own file, and another deleted one that a list denied him.

**Cause.** Samba's identity goes with its host name, and stored lists name users by it.

**Fix.** Only groups that `apply` creates get that line. `apply` also records each group's identity. If one has changed under its files, it refuses before it spreads the new one, and says how to get the old one back.

**Test.** `LeavesTheHostNameOfAGroupThatJoins` in `tests/shares/shares_test.cc`, and `test_apply_shares_the_rules_for_passwords_and_guards_the_identity` in `tests/cluster/test_folder_move_samba.py`.

**Cost.** None.
