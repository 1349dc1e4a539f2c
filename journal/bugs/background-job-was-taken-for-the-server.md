# A user's background job was taken for the server
Status: fixed

**Found by** a model tester.

**How it showed.** sshd exited with 0 while a `nohup` job listened on another port. It was not started again.

**Cause.** Any orphan that had run a program and listened could succeed the first process.

**Fix.** A process that began after the server's first client is a successor only if it listens on a port on which an earlier process has. The same goes for each daemon.

The first fix went by the one port on which a process's forebears had first accepted. A model tester broke it both ways: a health check on another port cost a new generation its sessions,
and a job that a helper had started had no such port.

The second kept a group down: a start script ran a brief server, a monitor reached that, and the real one on another port was killed at every start.
So the record begins afresh when something listens after all its ports have closed, and it does not bind a script's other children.

**Test.** `test_a_job_that_a_client_left_listening_is_not_taken_for_the_server` in `tests/cluster/test_stopping.py`, and `Successor.*` in `tests/process`.

**Cost.** A server that hands over to a child on other ports alone, after it has served, is started again.
