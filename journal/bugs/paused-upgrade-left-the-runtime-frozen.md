# An `upgrade` that was paused left the old runtime frozen

Status: fixed

**Found by** `test_going_back_leaves_no_stop_that_keeps_a_crashed_server_down`, in two of four runs on a busy machine.

**Cause.** `upgrade` freezes the primary's runtime for a moment while it asks for the stop. We infer that the test paused the command in that moment: freezing the runtime on purpose gave the same failure, in two runs of two.
The old group then changes primary. Only the primary's machine takes the stop back, and by then it has given up as a backup.

**Fix.** A child process ends the freeze on time, whatever becomes of the command.

**That was not the whole cause.** On overloaded cores the test still failed, in six runs of twelve. The old replica [is stopped at each of its messages](upgrade-raced-the-second-death.md) until the command has read it.
So a paused command stops its replica too, as soon as that reports a slow moment, which only a busy machine has. The logs showed the primary's loop late by exactly the pause. The other two had given up by then, and one of them became the primary.

| Option | Verdict |
|---|---|
| Let a machine that has given up take the stop back once it leads | It passed three runs of eight, probably because asking the silent primary for its status takes too long |
| Read the messages in a process of their own | Not built. The primary can change for other reasons too |
| **Only the primary's machine gives up on the server, and the others learn of it from that one** | Chosen. Whoever leads by then takes the stop back. It also removed the doubled wait that had kept backups from giving up first |

**Test.** `test_going_back_leaves_no_stop_that_keeps_a_crashed_server_down` now also pauses the old replica. Without the fix, that showed the bug in four runs of five.

**Cost.** If the primary's machine dies just then, the others wait until `--timeout`, as they do for any machine that is absent.
