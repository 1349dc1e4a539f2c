# After a power loss the new primary kept all replayed output in memory

Status: fixed

**Found by** an independent model tester.

**How it showed.** After a download of 2,000 MiB and a power loss, the elected replica grew to 1.5 to 1.9 GiB. Its
peers replayed the same log in 90 MiB.

**Cause.** A primary holds output from its election on, and releases nothing until the whole inherited log has run.

**Fix.** Output that a logged digest covers enters the table at once, as on a backup. It binds every primary already.
The tester's replica now peaks at 91 MiB. Replayed output of `exec` is still held.

**Test.** `EffectsTest.APrimaryThatReplaysHoldsNoOutputThatALoggedDigestCovers`.

**Cost.** None.
