# An `upgrade` that was paused left the old runtime frozen

Status: fixed in part

**Found by** `test_going_back_leaves_no_stop_that_keeps_a_crashed_server_down`, in two of four runs on a busy machine.

**Cause.** `upgrade` freezes the primary's runtime for a moment while it asks for the stop. We infer that the test paused the command in that moment: freezing the runtime on purpose gave the same failure, in two runs of two.
The old group then changes primary. Only the primary's machine takes the stop back, and by then it has given up as a backup.

**Fix.** A child process ends the freeze on time, whatever becomes of the command.

**What remains.** A change of primary from any other cause, just as the upgrade gives up, still leaves the stop in place until `--timeout` has passed. We tried letting a machine that has given up take it back once it leads.
That passed three runs of eight, probably because asking the silent primary for its status takes too long, and was not taken.
