# A stuck or slow disk on a backup filled its memory

Status: fixed

**Found by** an independent model tester.

**How it showed.** With a frozen disk, a backup grew by 906 MiB for 810 MiB of input, with no sign of an end.

**Cause.** Only the leader bounded what was in flight, by a window that it measured within its own log. Each trim
and each rebase opened the window again. The follower queued all that came.

**Fix.** The follower counts the bytes that it has given to its disk and that are not yet written, including entries
that a rebase has since dropped. Past two windows it passes over appends and rebases, and asks for them again
when the disk has caught up. To the protocol that is a lost message.

Counting the leader's window across trims and rounds was the other way. It would save the bytes that are sent in
vain, but a round must start afresh when a link comes up, so the leader cannot know what the follower still holds.

**Test.** `StuckFollower.HoldsABoundedPartOfTheLogHoweverOftenTheLeaderTrims`, which fails without the check.
The tester's backup now grows by 108 MiB for 1,559 MiB of input.

**Cost.** None while the disk works.
