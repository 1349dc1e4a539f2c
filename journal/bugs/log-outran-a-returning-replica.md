# Under the hot load, the log outran a returning replica

Status: fixed

**Found by** the audit's hot parts.

**How it showed.** A replica that had been frozen, crashed or wiped was not ready again in 60 s, with the processors half idle.

**Cause.** Its server waited for the log. The leader read its backlog from disk one mebibyte at a time, which was about as fast as the log grew.
Credit for sending that went unused during a read was forgotten. A copy was no way out, since a checkpoint took so long to write that the log had moved on.

**Fix.** A read is larger by twice what the log gained during the last, up to 13 MiB, and the cache waits for a reader that has reached its edge. Credit lasts 100 ms.
A checkpoint for which a peer waits is written without rests. [The journal](../hot-rejoins.md) has the traces and figures.

**Tests.** `History.AReaderGainsOnTheLogHoweverLongEachReadTakes`, `Pace.ALaggardGainsThoughClientsWaitAndItsEntriesComeInBursts` and `CheckpointerTest.HurriesOnlyWhileAPeerWaitsForTheNextCheckpoint`.

**Cost.** Under a heavy load, up to 27 MiB more memory for each reader that lags, and 32 for the cache. The source's disk is busier while a peer waits.
