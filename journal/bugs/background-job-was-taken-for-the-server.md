# A user's background job was taken for the server
Status: fixed

**Found by** a model tester.

**How it showed.** sshd exited with 0 while a `nohup` job listened on another port. It was not started again.

**Cause.** Any orphan that had run a program and listened could succeed the first process.

**Fix.** Each process knows the port on which it, or a forebear, first accepted a client. It is a successor only if it listens there. The same goes for a daemon's.

**Test.** `test_a_job_that_a_client_left_listening_is_not_taken_for_the_server` in `tests/cluster/test_stopping.py`.

**Cost.** A server that hands over to a child on other ports alone, after it has served, is started again.
