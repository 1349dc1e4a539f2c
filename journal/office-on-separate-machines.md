# An office of 3,000 on separate machines

**The question.** Do 14 Samba groups in one [namespace](namespace.md) serve 3,000 signed users at 30,000 requests a second, through a crash and a rush of 1,000 log-ons, with no pause of 300 ms?
One machine cannot say: the sessions take 47 GB, and 36 copies of Samba are busy at once.

```sh
bench/fleet run --replicas R1 ... R42 --clients C1 ... C4 --server samba --groups 14 --settle 90 --seconds 60 --state DIR --out LOGS
```

The machines were virtual AMD EPYC ones, 2 ms apart, over tunnels that use their own cores. Each client machine had eight cores. The load is uneven, so the hottest of the twelve working groups has 1,204 sessions
and 4,000 requests a second, and the coolest has 572 and 1,900. Both crashes strike the hottest group's primary, which returns after 10 s.

## How large a machine

A rehearsal with 3406970f had a quarter of the users on three groups and a root, and **machines of two cores. They were too small:** it carried 6,600 of 7,500 requests a second, with waits of up to 14 s, though all 3,500 sessions were verified.
Beside the tunnel, these machines' kernel runs `kdamond`, which looks for idle memory. With hundreds of processes that share their pages, it takes half a core.

On four cores the machines were at times 93% busy. So a second run asked whether eight cores and later programs meet the target.
