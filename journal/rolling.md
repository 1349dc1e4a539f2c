# Rolling a node, and testing a release that does not exist yet

**Problem.** With [a pinned runtime](pinned-runtime.md), nodes of two releases can work together. Users still needed
a safe way to restart them in turn, and we needed a second release to test that with.

## The command

The manual had a restart and a loop around `status`. Nothing kept two machines from doing that at once, and a loop that
starts too early sees the old process and goes on. `understudy roll` runs the restart itself, so it knows which process was
the old one. It compares a random number that each draws, since a process id may repeat after a reboot.

A lock in the log would need a primary to take it, and a lease to free it. The drain mark is already durable and visible. So
a roll sets its own, looks at the others' again, and gives way for a random time if it sees one.

## The stand-in

| | Objects compiled | Core-seconds | Breaks when |
|---|--:|--:|---|
| Add members to the structs, and build it all (not built) | Most of 460 | Over 1,000, going by builds after other changes to those headers | One of 20 structs is edited |
| Have the codec write and check a further field after those types (chosen) | 55 | 265; 70 with a warm compiler cache | One of them is renamed. It then says so |

The bytes are the same either way. No type changes in memory, so only the objects that code one need compiling, and their
debugging information tells which those are. The two version numbers moved out of their headers for this. What it does not
try: a longer `Vitals`, and a new attribute in the volume.

## Pauses

`bench/table roll-memory` and `roll-rerouted`: the mean load and two gateways, with every connection verified. These had 8 cores of
a machine whose load average was 45 to 66.

| Pause, in ms | Turns | Median | Worst | Target |
|---|--:|--:|--:|--:|
| At a replica's turn, in three runs | 6, 18, 12 | 16, 27, 19 | 22, 66, 48 | 50 |
| At a gateway's, if its route goes only after it exits, in two | 4, 12 | 261, 263 | 420, 425 | 300 |
| If its route goes first | 8 | 6 | 21 | 300 |

A fourth run, which was cut off before its last check, had 96 at a replica and 335 at a gateway.

Those misses were the machine's load. On 32 quiet cores, three runs of both rows had 5 to 13 ms at 18 replicas' turns, 222 to 252 at six
gateways whose route went late, and 3 to 7 at six whose route went first.

A packet that reaches a gateway as it exits costs its client one timeout of 200 ms, whatever we do next. So `roll` has the gateway
give up its clients half a second before, which keepalived and health checks see. The lab's router does not, so the last row moves
the route by hand. That has not been tried with keepalived itself.

A wrong guess: the 420 ms looked like the lab's fault, since it took a stopped gateway's blackhole route for the new process's.
That is mended, and the next run still had 425.
