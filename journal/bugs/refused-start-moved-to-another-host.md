# A refused start moved to another host, which served the folder empty

Status: fixed

**Found by** a model tester.

**How it showed.** A folder was added to `data`, with files on the primary's host only. `restart` exited with 0, and clients found it empty. After a rename, Redis had lost its keys. A typing mistake in the primary's `command` alone was reported as a success too.

**Cause.** Only the primary's host was asked, and a primary on which four starts have failed hands over.

**Fix.** Each replica tells its peers what its host has in new folders, and the primary starts the server only if none objects. [The decision](../new-data-folders.md) has the options. `restart` fails if the server ends up with another replica's different settings.

**Test.** `tests/cluster/test_hosts_that_differ.py`.

**Cost.** A new member in the replicas' messages. A folder cannot be added while the primary has never heard from one of its peers. A replica of 0.7.0 does not object.
