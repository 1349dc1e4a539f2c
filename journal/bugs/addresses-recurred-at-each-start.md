# Addresses recurred at each start, so NFS clients with Kerberos hung

Status: fixed

**Found by** a model tester, with Linux's NFS client.

**How it showed.** After a `restart`, the client's next call got no answer. NFS-Ganesha names a security context by its address in the heap, and gave a new context an old one's name.

**Cause.** Every program was laid out in the same way at every start. That also spared an attacker the search for addresses.

**Fix.** Each `exec` draws the places of the program, the heap, the stack and the mappings from the logged seeds. One draw for each start of the server would not have covered a daemon, or a server that its own script starts again.
All but the heap move by whole huge pages, so that a server's use of those does not depend on chance. That leaves 21 random bits for the program and the mappings, 18 for the heap and 13 for the stack.

**Test.** `Lifetime.NoAddressRecursAtTheNextStart`.

**Cost.** Processes that each ran `exec`, as sshd's sessions do, now differ in the pages that hold addresses, so a checkpoint stores those for each. That was not measured. Forks are not affected.
