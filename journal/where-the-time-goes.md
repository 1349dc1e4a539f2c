# Where the time goes

**The question for separate machines.** On one machine, all nodes share processors and memory, and a round trip takes 50 µs. With real round trips, and a disk and a card for each replica,
which waits remain, and does a rejoin end?
