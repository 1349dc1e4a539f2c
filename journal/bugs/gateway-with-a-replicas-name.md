# A gateway could have a replica's name

Status: fixed

**Found by** an independent model tester.

**How it showed.** `doctor` passed the file. Two replicas took the gateway for their peer, and nobody was served.

**Cause.** Names were claimed for each kind of node apart, but a link's greeting has only the name.

**Fix.** Replicas and gateways share one set of names.

**Test.** A row of `Config.MistakesNameTheLineAndTheFix`.

**Cost.** A file with such a pair is refused, even where the two never meet.
