# The whole fleet, with placed groups

**The question.** Can 128 groups that place and heal themselves hold 400,000 connections and 2 GB/s through seven faults, with no pause of over 1 s that is ours?
[The last run](whole-fleet.md) had groups that list their replicas, and programs that used a quarter less CPU. It takes 193 machines of eight cores, and there is one try.

Two smaller clusters come first, since a lab can answer neither of their questions.

| Rehearsal | Machines | Question |
|---|---|---|
| Deep | One pool: 9 and 4, of eight cores | Do machines of this size still carry three mean replicas, also once the faults have piled primaries onto one zone? |
| Wide | 129 and 64, of one core, with 2% of the load | Do `init`, `status`, the gateways' search and the timetable work among that many real machines? |

## The rehearsals

Each ran once with the programs of 3406970f, and with `--replace-after 30 --settle 40 --faults primary quarter gateway tenth third machine zone`. Neither had a reset or a wrong byte.

**The deep one** (`--groups 9 --skew 0.45 --seconds 280`) verified 28,124 connections at 149 MB/s in. A replica machine used 3.6 of its eight cores, against 2.9 with 0.5.0, so the machines do carry it.
Two client machines never waited 600 ms. The other two waited for up to 3.9 and 13.4 s.

| Those waits | Cause |
|---|---|
| Up to 12.2 s on one machine, and 3.9 s on the other | The hypervisor took 4 to 5.4 of its cores, and its tunnel fell behind and dropped packets |
| Up to 13.4 s, both times that the standby gateway carried the clients | The machine dropped thousands of packets a second, once with almost nothing stolen. Meanwhile primaries handed over 59 times for their path to it |

The harness had given the standby's links an MTU of 1,500, where the machines have 60,000. Two sets of four machines ran the fault `gateway` for 40 s both ways, in opposite orders.
With 1,500 the client machine sent 2.3 and 2.5 million packets through its tunnel, and with the machine's MTU about 0.55 million. **But the collapse did not recur:** the worst pauses were 353 and 367 ms with 1,500,
and 429 and 919 ms with the larger one, in which runs four cores were stolen. So the MTU is a likely cause that we have not shown. The standby now gets its machine's, since it is meant to be the first gateway's equal.

**The wide one** (`--connections 40000 --intensity 0.2`) showed that the timetable works among 193 machines, and that `init` is slow there: 105 s.
**A wrong guess** was that one core would do for 2% of the load. The tunnel, the sandbox's own agent and the hypervisor took over half of it, so primaries changed over a thousand times, and its pauses say nothing.
The machine with two gateways never finished its check. The other 39,351 connections were verified.

The rehearsals' hosts were busy, and a client machine that loses five cores cannot carry 7,000 connections. So the whole run got 96 client machines in place of 64.
As a control, each machine also sent 20 bare UDP echoes a second to each of three others.

They also showed two faults of the log's wording. A quiet group's backups reported pauses of 100 ms, because they hear of the last commit only with the next heartbeat.
And the newcomer of a repair told the operator to edit files. Both are mended.

**A further question,** for sets of four machines: does the window's old floor of 2 MiB shorten uploads' waits on real paths and throttled disks, and what does it cost small requests?
