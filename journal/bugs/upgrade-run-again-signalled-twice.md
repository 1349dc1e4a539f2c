# Running `upgrade` again signalled a server in the middle of its save
Status: fixed

**Found by** an independent model tester.

**How it showed.** An upgrade was interrupted 3 s into a save of 15 s, and run again. The server, like many, leaves at once on a
second SIGTERM. All three commands exited with 0, and 0 of 20 answered notes were left.

**Cause.** The first signal is in the old log, so the replay puts the server back into its save. That it had been sent was known only
in the command's memory, and was also forgotten at a change of primary.

**Fix.** Under 0.3.0, `status` shows whether the log holds a stop, which is exact. 0.2.0 shows nothing, so `upgrade/signalled` records
the group, the server's start and the signal before it is sent. The three machines cannot read each other's records, so it is always the
first replica's upgrade that sends it, wherever the primary is. A different `--signal` is sent; the same one is not.

If the command is killed between the record and the commit, the signal is lost and the next run cannot know. It then waits for
`stop_timeout`, and asks for `--signal-again`. Repeating it unasked after that time was considered, and dropped: a long save is just when an
operator interrupts.

**Test.** `test_a_rerun_does_not_signal_a_server_that_is_saving` in `tests/cluster/test_upgrade_servers.py`.

**Cost.** One more question to the operator, after an interruption within that window.
