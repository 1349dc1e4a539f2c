# A primary whose host lacked the server kept the group down

Status: fixed

**Found by** a model tester, who moved a replica by the manual's steps. None of them installed the server.

**How it showed.** The new replica was "ready", since a running server's program is in the checkpoint. It became the primary, the server exited, and nobody was served from then on.

**Cause.** The host was checked only as the replica started, with a mere warning if it had a checkpoint. No rule made a primary leave when it could not start the server.

**Fix.** Each replica looks for the program, the user and the directory every 5 s, off its main thread, and is not ready without them. A primary hands over when the server is down and
its host lacks those, or when four starts in a row have failed. The second rule covers [what no look can find](../protected.md#a-host-that-cannot-start-the-server), such as a library.

**Tests.** `test_a_host_without_the_server_is_not_ready_and_gives_way` and `test_a_host_on_which_the_server_keeps_failing_gives_way` in `tests/cluster/test_protection.py`.

**Cost.** One more field in the link protocol. A server that fails on every host changes the primary twice.
