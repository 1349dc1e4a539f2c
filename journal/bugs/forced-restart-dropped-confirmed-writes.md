# After lowered limits, `restart --force` dropped confirmed writes without saying so
Status: fixed

**Found** in the project's own earlier notes, and shown by an independent model tester.

**How it showed.** A server of 200 MiB confirmed 20 synced records, and all three machines came back with 160 MiB. None could restore. `restart --force`
warned only that the server "loses what it has not saved", and the file had 0 of 20.

**Cause.** Writes since the checkpoint exist only as input, and the forced kill went back to before them.

**Fix.** The group waits, which loses nothing. `status` and the refusal name the log entries that a forced restart would drop, and the time of the checkpoint
that they follow. It takes `--accept-data-loss-from ENTRY`. A plain yes-or-no option would also have covered a larger loss than the one shown, since lives
die at different entries; with the entry, that is refused again. `trust` ends with a forced restart, and so stops at the same question.

The writes still cannot be had without a machine that can run the server. Logging the files' changes beside the input would do it, at the price of writing
everything twice; it was not built. So the simulator still accepts a stall in which, provably, no replay reaches the last output.

**Test.** `test_what_clients_saw_is_undone_only_by_the_operator` in `tests/cluster/test_deaths.py`. The simulator's operator accepts only what `status` names.

**Cost.** Scripts that relied on `restart --force` alone in this state must add the option.
