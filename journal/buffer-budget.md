# What clients can make a group hold

**The problem.** Each connection was promised 128 KiB of input and 32 KiB of output outside any budget. [Clients that all connect first](bugs/small-buffers-outgrow-a-small-machine.md), and then fill those, got the server killed.
Earlier fixes bounded what is held, but clients choose when to use what was promised.

| Option | Why not |
|---|---|
| Take windows back | Built earlier. [It hangs uploads](bugs/shrinking-windows-hang-uploads.md) |
| Admit only as many as could fill 160 KiB | On paper, 1,600 connections for a limit of 512 MiB, though an idle one costs 2 KiB |
| Give each a fixed part of what is left | On paper, the windows decay exponentially, so only about 900 more fit once it runs short |
| Start everyone at 4 KiB | Every client pays round trips, even on an empty machine |
| **Beside n connections, give an nth of a pool** | Chosen |

The kth oldest connection has always had k - 1 others beside it, so its floor is at most a kth of the pool. That holds through any order of opening, closing and failing over,
so nothing is counted, and only the floor is logged.

| For a limit M, at most | |
|---|---|
| Input's floors above 4 KiB, in powers of two, from a pool of M/32 | 0.08 M |
| Output's, which stop at 32 KiB | 0.05 M |
| 4 KiB each way, for one connection in 32 KiB | 0.25 M |
| Borrowed input, with [far clients' reserve](bugs/idle-clients-slowed-every-upload.md) | 0.08 M |
| Seats for servers that peek | 0.03 M |
| Borrowed output | 0.25 M |

The limit is half of what the machines have, and a server gets ENOMEM there. It is killed at 1.75 M or later, which these 0.74 M do not reach.

**Wrong first thoughts.**

- Refusing SYNs is not enough: 32,768 handshakes may all begin in time. So the last ACK waits too. Half-open connections lower the floor, but take no place, or a flood would shut everyone out.
- A server that peeks until a message is whole would wait for ever at 4 KiB. At first its connection borrowed 128 KiB, once. A model tester showed that idle
  connections then kept the whole budget, so the 1,157th of 3,000 messages of 20 kB hung. Now a few at a time have a *seat*, and their window stays only one floor ahead of what has come.
- Seats alone were not enough: another model tester had 300 clients pause amid a message, and they held all 256. So such connections first borrow by the byte, from the places of connections that have not opened.
- The first tester also found that the limit on connections was silent, and that output fell from 4 MiB to the floor at once when its budget ran out.
- Output's budget was first cut to a 16th too. That was needless, and `test_stalled_clients.py` caught it.
- Counting all input that resets left unread as connections took the floor to 32 KiB after 3 MiB, under a limit of 1 GiB. Only what exceeds the budget counts.

**Cost.** None while a limit of 4 GiB or more has 4 MiB for each connection. Beyond that, a new client's first large write takes up to five more round trips.
Under a smaller limit, input's budget is a quarter of what it was: one upload gets at most M/512 in a round trip. A limit of 512 MiB now admits 16,384 connections.
Idle clients keep the windows that they last had, so a crowd of them leaves little to borrow. A model tester had 3,000 store 300 kB each. One more, 30 ms away, then took 12 s
to store 2 MB on machines of 2 GiB, and 1.8 s on 16 GiB. With every floor at 128 KiB it had taken 0.8 s. The reserve cures that if the crowd is the nearer.
