# `namespace apply` made a twin of a folder whose name is not ASCII

Status: fixed

**Found by** a model tester.

**How it showed.** With Ärzte in one group and ärzte in the file, it made a second folder, and paths that had worked led there.

**Cause.** Names were compared with only ASCII's letters folded.

**Fix.** All letters are folded. A comparison with Samba 4.17's own table, over 65,536 characters, left none that Samba folds and this does not.

**Test.** `Names` in `tests/shares/shares_test.cc`.

**Cost.** 528 rare letters are folded that Samba tells apart, so two names that differ only in those are taken for one.
