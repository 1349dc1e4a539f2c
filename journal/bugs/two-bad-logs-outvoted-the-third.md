# Two bad logs waited for the third, and then outvoted it

Status: fixed

**Found by** the test of [the earlier fix](two-bad-logs-lost-a-commands-write.md), which failed 3 times in 16 under load.

**How it showed.** A command's write was on all three disks, and known to no gateway. One disk was emptied and one damaged.
Those two waited for the third, as they should. When it came, they elected one of themselves, and the write was gone.

**Cause.** They opened a new era, and took their floor from the gateways alone. The write survived only if the third stood
first.

**Fix.** A replica whose log was empty or damaged also takes the end of each whole peer's log as its floor.

**Test.** `NodeStory.TwoLostDisksKeepWhatOnlyTheThirdKnows`, in which the third stands last.

**Cost.** None.
