# An empty option restored or exported other files

Status: fixed

**Found by** a model tester.

**How it showed.** With a variable unset, `init --image ""` formed the group from the host's stale files, and `export --snapshot ""` exported the live ones. Both exited with 0.

**Cause.** Commands took an empty string for an option that was not given.

**Fix.** `cli/main.cc` refuses an empty value for every option of every command. Only lists of words, such as a program's arguments, may have one.
`snapshot schedule --every 1M`, which meant a minute, is refused too.

**Test.** `test_a_mistake_is_explained` in `tests/cluster/test_mistakes.py`.

**Cost.** None.
