# A rebuild asked a backup that could not deliver for ever

Status: fixed

**Found by** an independent model tester.

**How it showed.** Large packets from one backup to the other were dropped. The other returned empty, failed to copy
every 20 s, and had no copy after 90 s, though the primary's paths were sound.

**Cause.** `TransferPolicy` chose by what peers said of themselves, and did not remember who had failed.

**Fix.** After a failed copy of any kind, the next is from the other peer if that can be a source. The tester's case
ends after 20 s, which is the first attempt's timeout.

**Test.** `TransferPolicyTest.EveryKindOfCopyTurnsToTheOtherPeerAfterAFailure`.

**Cost.** A failure that would have passed sends one copy to the primary.
