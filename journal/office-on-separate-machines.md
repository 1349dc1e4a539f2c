# An office of 3,000 on separate machines

**The question.** Do 14 Samba groups in one [namespace](namespace.md) serve 3,000 signed users at 30,000 requests a second, through a crash and a rush of 1,000 log-ons, with no pause of 300 ms?
One machine cannot say: the sessions take 47 GB, and 36 copies of Samba are busy at once.

A rehearsal comes first, with a quarter of the users on three groups and a root. It asks whether machines of two cores are enough.
They were not, so the whole run has 42 machines of four cores, and four client machines of eight.
That run's machines were nearly full at times. So a second asks whether eight cores and the day's later programs meet the target.
