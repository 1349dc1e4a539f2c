# `exec` said that a signal had ended a command, which then ran to its end

Status: fixed

**Found by** a model tester, with `timeout 60 understudy exec -- JOB` while the group had no majority. `exec` exited with 143 and said nothing. The job later made its change, so a retry would have run it twice.

**Cause.** Twelve seconds after a signal, `exec` gave up waiting and returned 128 plus its number, though no status had come.

**Fix.** Without a status from the group it exits with 125, and says that the command may still run.
A second model tester met the same false status for a command that had finished, with output that was not yet read. That gives 125 too, and names the real status.

**Test.** `test_exec.py::test_a_signal_that_the_group_never_got_is_not_given_as_the_commands_end`.

**Cost.** None.
