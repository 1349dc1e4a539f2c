# The whole fleet in one configuration

**The question.** Can 128 groups in one configuration of 16 pools hold 400,000 connections and 2 GB/s for five minutes, and then go through five faults with no pause of 1.5 s?
One machine carries eight such groups. [One pool](one-pool.md) passed, but says nothing of pools that share machines, of 32 failovers at once, or of `init` and `status` across the fleet.

The smallest cluster that answers it is 16 of that pool: 129 replica machines and 64 client machines, of eight cores. Four cores were too few even for one primary and its tunnel.
We had planned 45 spares, and a trial to find the machines that the hypervisor starves. But the pool's three runs show that this comes and goes within minutes: the worst machine of the
third had just passed such a trial. So we take the machines as they come, which saves a third of the cost.
