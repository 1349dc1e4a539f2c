# Replicas whose cuts were deadly went minutes without a checkpoint

Status: fixed

**Found by** the simulator, in one of 6,000 seeds: 4643 at 36580a3.

**How it showed.** Cuts were deadly on two replicas. One copied a checkpoint at 21 s, died in cuts at 26 and 86 s, and had no newer checkpoint when the seed failed at 121 s.
Clients were served meanwhile, but the log grew.

**Cause.** A replica asks for a peer's checkpoint after three deadly cuts, and waits up to a minute between them. A copy made for another reason, or a cut that succeeded,
set the count to zero and left the wait as it was. So the three took two minutes, where the first three had taken a second.

**Fix.** The wait is forgotten with the count. After a copy that the deadly cuts themselves called for, both stay as before: one more try, at most a minute later.

Keeping the count as well would spare two deaths, but an accident long ago would then count towards a kill.

**Test.** `Deaths.ACountThatStartsAgainWaitsAsLittleAsTheFirst` took 120 s of its own clock before, and takes 1 s now. The seed passes with this change alone, though any change alters its course.

**Cost.** Such a replica has its three deaths sooner.
