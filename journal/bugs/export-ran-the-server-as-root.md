# `export --state` ran the server as the host's root
Status: fixed

**Found by** a model tester.

**How it showed.** Root exported a stopped replica's folder, which a plain user owned, as under the package. The replay ran as user 0, with every
capability.

**Cause.** The command started the runtime, which it takes from that folder, as its caller. Only root can keep the files' owners, so the caller is
mostly root.

**Fix.** The replay has a thread of its own, which becomes the folder's owner, with the code that `upgrade` had. The runtime gets no capability, and
reaches its copy through its working directory, since the target is closed to it.

That left a folder that root owns, and `check` under sudo. Both now run the server as user 65533, who has no account, so no other process can look into it. `check --client` keeps the caller's rights.
A model tester also found that the replay failed if only root could reach the programs. The runtime is now opened first, and run from memory if need be.
`upgrade` runs an old replica on the folder itself, so still as that folder's owner, like the service before it.

**Wrong guesses and failed tries.** Changing the whole process, as `upgrade` does, would lose the owners of the exported files.

**Test.** The first two in `tests/cluster/test_tool_rights.py`.

**Cost.** Root's export from a state folder now needs a target that keeps owners. Its owner can still export to any.
