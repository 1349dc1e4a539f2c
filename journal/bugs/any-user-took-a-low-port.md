# Any user could take the server's low port
Status: fixed

**Found by** a model tester.

**How it showed.** alice left a program that kept trying to listen on port 22. At `understudy reload`, sshd closed its listener for a moment. Clients
then reached her program, and `status` said "protected".

**Cause.** `bind` had no check, so that a server with a plain `user` could listen on its usual port. Anyone could also send from a low port, which NFS
servers trust.

**Fix.** A port below 1024 needs CAP_NET_BIND_SERVICE, or the configured `user` if that is not root.

**Test.** `LowPorts` in `tests/process/low_ports_test.cc`.

**Cost.** A server that starts as root, changes user, and only then binds a low port is now refused, as on Linux. Give it that `user`.
