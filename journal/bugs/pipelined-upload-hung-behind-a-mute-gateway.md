# An upload hung behind a gateway that could not send, if the client's own window was shut

Status: fixed

**Found by** a model tester, with a client that writes all its requests before it reads.

**Cause.** A shut window passed for "it lacks nothing of ours", which withdrew each detour. But it lacked our acknowledgments.

**Fix.** A shut window says nothing while the client repeats itself.

**Test.** `Paths.AClientThatRepeatsItselfGetsADetourThoughItsOwnWindowIsShut`.

**Cost.** None.
