# `upgrade` believed a wrapper that exits with 0

Status: fixed

**Found by** a model tester, in [the fix for wrappers that die of the signal](upgrade-misses-a-wrapped-servers-failed-save.md).

**How it showed.** Under 0.3.0 or 0.4.0, a script trapped the stop signal and exited with 0, while the server beneath it failed to save. `upgrade` went on without a word.

**Cause.** Those releases report only how the first process ended.

| Way | Why not |
|---|---|
| Ask whenever the server has several processes (5b096ce9) | Every forking server, such as PostgreSQL or nginx, would need `--kill` after a clean stop |
| Delete `upgrade` | What users stored with 0.2.0 to 0.4.0 must still open |
| Ask if the command is a shell or a script | A guess. Many servers are scripts, and a wrapper need not be one |
| Compare the processes' programs by path | A wrapper in Python around a server in Python has the same |
| **Ask if the processes come from more than one `exec`** | Chosen |

**Fix.** A program's exit status speaks for the workers that it has forked, as it does to any service manager. It does not speak for another program. Each `exec` leaves 16 random bytes on the new stack, which forks inherit,
and which survive when a server rewrites its title. Just before the signal, `upgrade` reads them from the old runtime's processes. If they differ, or cannot be read, an exit with 0 is not enough, and it asks the operator to read the server's output.

**Tests.** `test_an_upgrade_does_not_take_a_wrappers_word_for_the_save` and `test_an_upgrade_takes_a_servers_word_for_its_own_workers`, for both releases. They are marked `slow`.

**Cost.** A server that has a wrapper, or that runs a helper program as it is stopped, needs `--kill` after a good save too. A program that forks its server without an `exec`, and then hides that one's failure, is still believed.
