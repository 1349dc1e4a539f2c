# `export --state` ran the server as the host's root
Status: fixed

**Found by** a model tester.

**How it showed.** Root exported a stopped replica's folder, which a plain user owned, as under the package. The replay ran as user 0, with every
capability.

**Cause.** The command started the runtime, which it takes from that folder, as its caller. Only root can keep the files' owners, so the caller is
mostly root.

**Fix.** The replay has a thread of its own, which becomes the folder's owner, with the code that `upgrade` had. The runtime gets no capability, and
reaches its copy through its working directory, since the target is closed to it.

**Wrong guesses and failed tries.** Changing the whole process, as `upgrade` does, would lose the owners of the exported files.

**Test.** `test_roots_export_replays_the_server_as_the_state_folders_owner` in `tests/cluster/test_tool_rights.py`.

**Cost.** Root's export from another user's state folder now needs a target that keeps owners. Its owner can still export to any.
