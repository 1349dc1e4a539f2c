# A chain of passed sockets kept the group down
Status: fixed

**Found by** a model tester.

**How it showed.** A process passed 40,000 Unix sockets, each over the next, and closed the last. The runtime died on all three replicas, and again under every kill, `restart --force` and `export --state`.

**Cause.** Each socket's destructor ran the next one's, until the stack overflowed. Every kill closes the same descriptors.

**Fix.** Destructors no longer nest: an object whose last owner is being destroyed waits in a queue. It keeps a reference meanwhile, since a pipe that tells its other ends would otherwise meet one that is neither alive nor gone.
A destructor that is deadly for any other reason is now [left out](../endless-calls.md).

**Elsewhere.** The search for circles visited every descriptor in flight at every entry. It now runs only after one of those sockets has changed. And each `close` searched all of a file's locks,
so the end of a process with a million descriptors took minutes beside 30,000 locks. Now only an owner's first does.

**Test.** `Graphs.AreRestoredAndTakenApart` in `tests/process`.

**Cost.** None to speak of.
