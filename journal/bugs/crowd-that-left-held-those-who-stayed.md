# A crowd that left held up those who stayed

Status: fixed

**Found by** `bench/table samba-logons`.

**How it showed.** When 1,000 of 3,125 Samba sessions left at once, the others waited for 3.8 to 8.0 s, on 32 cores that other work shared.

**Cause.** Every round served at least one close. A round lasts 1.2 ms, and smbd's close takes 2.5 to 4. So closes had about 60% of a server whose other clients needed 70%.
The first turn also took a hundred closes at once, as they had no price yet, and lasted 260 ms.

**Fix.** While 128 or more connections wait, closes get an eighth of each round, and carry their debt over. Beside fewer they get more: our first version yielded even to one, and a half-close waited 13 to 22 s. They still take all the time that is left. Only 32 go untimed at first.
Two rules keep that from harming others. Each new connection [waits for one close](reconnecting-pool-is-refused.md), which goes ahead, so a server does not fill up. A connection to which the server writes goes to the head of the line, since that may be a lease break.

Those who stay now wait 0.2 and 0.7 s, in two runs. In the first the closes took 7 s in all, for 6 before.

**Wrong guesses.** That the first price was the main cause. That exits waited for the host, or that processes ran out of their shares while they held locks. A trace of each entry showed none of these.

**Tests.** `TurnsTest.NorIfEachCloseTakesRoundsAndTheServerHasLittleToSpare` and `TurnsTest.BesideABusyCrowdClosesKeepUpWithNewcomersAndWithOutput`.

**Cost.** A saturated server learns later that a crowd has left, and so frees its locks later.
