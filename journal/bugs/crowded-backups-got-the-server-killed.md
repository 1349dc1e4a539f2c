# A neighbour that used up two backups' tasks got the healthy server killed
Status: fixed

**Found by** an independent model tester.

**How it showed.** On both backups another program wanted three threads more than were free. Within a second the group killed Redis on the
healthy primary, with its connection and an acknowledged key. A neighbour that took every task also made a replica exit, just after it had logged
that it "keeps trying".

**Cause.** A refused `fork` or thread counted as a death, and two replicas that died in restores were enough for a kill, however small the server.
The replica's loop did not catch `std::system_error`. In the runtime the same exception, which is also how `std::filesystem` reports a failing disk,
counted as a death.

**Fix.** Three kinds of failure are no longer evidence:

- **A restore.** A checkpoint is of a server that ran, so a machine that cannot restore it has less to give, for whatever reason. Telling a short
  machine from a large server by the error was considered; an OOM kill looks the same in both cases. Nothing is killed, and the group serves from one copy.
- **A refused task or file.** The logged limits hold the server to a third of the tasks, so it cannot have used them up. Such a death still makes
  the replica copy a peer's checkpoint, and still opens the operator's way out, which "unfit" would not have.
- **Cuts, while another replica can cut.** Those that cannot now copy its checkpoints, which bounds their logs.

`std::system_error` is classified by its code in the runtime, so a failing disk is a disk's failure, and the replica retries after it.

**A wrong guess.** My first rule for cuts killed as soon as no replica in touch could cut. A new poison in the simulator, deadly cuts on two replicas, failed
4 of 3,000 seeds: the third was away or rebuilding for under a second. Without the third's word it now takes five deadly cuts, about 15 s. That kill stays, since
nothing else bounds the log, and the simulator accepts it only after the third has been away for 3 s.

Another seed in 5,000 had the two wish for each other's checkpoints, with a minute between tries. Ending the back-off at
each copy failed 9 of 8,000 seeds, since the two then never stopped dying. They now ask the primary, copy again after one more deadly cut, and keep their back-off across
the copy; without that last part 8 seeds failed in the same way. One more then copied the same checkpoint for ever, which was exactly as old as its
first death.

**Tests.** `test_a_process_that_two_replicas_cannot_restore_lives_on` in `tests/cluster/test_deaths.py` replaces the test that demanded that kill.
The simulator no longer accepts any reset for deadly restores. It has a poison of crowded machines, and one of deadly cuts on two, under which all three must get
checkpoints. No test in the project has a real limit on tasks, or a disk that fails in `std::filesystem`; the first was
checked with the tester's script, in a control group.

**Cost.** Availability: a server that two machines cannot restore runs unprotected until the operator helps, where it used to lose a process and be
protected again. Peers' messages have new fields.
