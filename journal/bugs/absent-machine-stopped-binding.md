# A small machine that was down stopped binding the server

Status: fixed

**Found by** a model tester, in 0.7.0.

**How it showed.** A machine of 400 MiB crashed, and the two of 2 GiB were restarted. The limit rose from 200 to 1,000 MiB, and the server outgrew the absent one.

**Cause.** What a peer had said of its machine was kept only in memory, and a machine that had not been heard was skipped.

**Fix.** The limits in the log stand for a machine that the primary has never heard. It logs no others until it knows those.

**Test.** `Rationing.TheLimitsInForceStandForAMachineThatHasNotBeenHeard`.

**Cost.** No limit rises until that machine has spoken or been replaced, even if it was not the smallest. That includes a limit on processes that neighbours had lowered.
