# `restart --keep-sessions` ran two stores side by side

Status: fixed

**Found by** a model tester. The case of shared memory was an earlier lead.

**How it showed.** A store in Node's `cluster` module was admitted. Old and new workers each saved over the other's file, and a confirmed write was lost. So was Redis behind a forking relay, in one start script.

**Cause.** Any reader that had not itself accepted passed for a session, and a pool's worker is one. Nothing looked at what the sessions had in common.

**Fix.** Clients are numbered as they are accepted. A session must have started after its client was accepted, and may be the first reader of no other. It may take over a connection that another session has read, as Samba's channels need.
The command is also refused if a process that no client started listens for local connections, or holds shared memory or a writable file that has no name.

**Test.** `tests/process/succession_test.cc`.

**Cost.** A forking server with a local port for its administrator is refused too, since a back end makes the same calls. So is a pool of workers that each serve one client.
A store [behind a pipe](keeping-sessions-doubles-a-store-behind-a-pipe.md) took another rule.
