# A child that ended while it was measured counted its parent's heap again

Status: fixed

**Found by** a model tester, with no fault.

**How it showed.** On machines of 2 GiB, Node.js held 650 MiB and ran `/bin/true` for each request. Within 3 to 8 s it got ENOMEM and died, with all its sessions. So did Perl. That was 6 runs of 6.

**Cause.** The meter read each process's size, and then, milliseconds later, how much of that it shared. A child that had ended in between shared nothing, and kept its whole size.
One that ended after its turn kept its half, while a relative that was walked later took the whole.

**Fix.** Sizes are read again after the walk, so only those who outlived it count. Each of their shares was read while at least all of them were sharing, so the sum is never too large.

**Test.** `ProcessSizes.AHeapCountsAtMostOnceWheneverItsSharersEnd`.

**Cost.** One more small read for each process in a walk, on the meter's own thread. The figure may be too small until the next measurement.
