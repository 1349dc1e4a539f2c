# Does a fleet heal on separate machines?

**The question.** When machines die for good, and then a whole zone with its gateway, does every client of a placed fleet go on within 1 s, and does every group get three replicas again with no command?

A lab cannot answer it. Its machines share one page cache, one clock and one set of processors, and its network is a bridge. So it cannot show a repair's copy competing with commits for a real path, or a newcomer starting cold beside primaries that are busy.

The smallest cluster that can answer it has two machines in each of three zones, since a zone needs a second machine to heal onto, and two client machines. Each has eight cores, because [four were too few](whole-fleet.md) for one primary and its tunnel.
Three groups carry the mean load each. One machine of each zone dies for good, in turn, and then the third zone is lost together with a gateway.
