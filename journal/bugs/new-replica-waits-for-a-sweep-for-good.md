# A new replica could wait for good for its memory to be compared

Status: fixed

**Found by** the simulator, once in about 20,000 seeds of `seats`: 32806, on 52a983dc and on 3406970f. It has not been shown on real processes.

**How it showed.** A seat moved, the primary changed, and the new replica copied the former primary's checkpoint. For the 100 s that the seed waits, `status` said that its memory "has yet to match the primary's", so the group was not protected.

**Cause.** The former primary's last appointment arrived after its successor had appointed a sweep, and replaced that one. The successor then never began its own sweep, and waited for the result.

**Fix.** A leader takes no appointment. On 0.7.0 with this fix, that seed passes.

**Test.** `AFormerLeadersAppointmentDoesNotReplaceItsOwn` in `tests/replica/checkpointer_test.cc`.

**Cost.** None.
