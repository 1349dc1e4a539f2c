# An expired password worked in a namespace's other groups

Status: fixed

**Found by** a model tester.

**How it showed.** The group with the accounts refused a user whose password had expired. The others admitted him, and locked nobody out.

**Cause.** `apply` copied the accounts, but not `account_policy.tdb`.

**Fix.** It copies that too, with the privileges that it holds. Each group still counts wrong passwords by itself.

**Test.** `test_apply_shares_the_rules_for_passwords_and_guards_the_identity` in `tests/cluster/test_folder_move_samba.py`.

**Cost.** Rules that were set in another group are replaced.
