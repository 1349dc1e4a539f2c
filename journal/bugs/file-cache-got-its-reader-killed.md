# The cache of mapped files got their reader killed

Status: fixed

**Found by** a model tester, in 0.7.0.

**How it showed.** With a `memory_limit` of 4 GiB on machines of 512 MiB, a server of 15 MiB read a mapped file, and was killed as out of memory after 400 MiB.

**Cause.** The cache was sized by `memory_limit` alone, and never shrank. Its pages are shared memory, which Linux cannot drop.

**Fix.** The machines' limit bounds it too, and so does half of the room that is left until the first refusal. Each entry gives back up to 16 MiB of any excess.

**Test.** `MappedMemory.TheCacheFitsTheMachinesAndGivesWayToTheServer`.

**Cost.** A server near its limit takes more faults in mapped files. One that leaps to its limit may be refused before the cache has shrunk.
