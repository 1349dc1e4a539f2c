# A `prefill` kept a rebuild from ending

Status: fixed

**Found by** a model tester.

**How it showed.** A backup lost its disk while `prefill` copied slowly from the other, and the server kept overwriting its files. After 51 s the rebuild of 82 MiB had fetched 450.

**Cause.** A source kept only its earliest caller's checkpoint. Every commit overtook the others.

**Fix.** It keeps them all, while its disk has room. That rebuild now takes 11 s and fetches 75 MiB. A runtime of 0.5.0 still keeps only the first.

**Option that lost.** Putting replicas before `prefill` needs no new runtime, but each loan of a memory image could then overtake the `prefill`.

**Test.** `Transfer.FinishesBesideAnEarlierCopyThatNeverEnds`.

**Cost.** Each copy holds on to the blocks that the server replaces meanwhile.
