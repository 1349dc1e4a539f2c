# Host limits: an error for the server, not the death of three replicas

**Problem.** Whatever a call exhausts on one host, it exhausts on all three, and again at each replay. One
request that mapped 70,000 pages kept a group down for good. So did 32,700 idle connections to diod on
Linux 6.1, where each thread takes two of `vm.max_map_count`'s 65,530. Memory was bounded for each process
alone, without regard to cgroups, other groups or the runtime's own buffers. [The manual](../docs/your-server.md#limits)
has what was built.

## Counting mappings

We first meant to count regions, and call that a bound on the host's mappings. It is none. Linux cannot
merge neighbours that were moved, or first written apart, and whether it does depends on what was touched.
`tests/process/programs/crowd.cc` makes one region of 80,000 mappings in either way.

| Option | Why not, or why |
|---|---|
| Count every boundary ever made | Sound, but `malloc` grows an arena by thousands of `mprotect` calls that Linux merges |
| Model Linux's rules | They depend on touched pages, which differ between replicas, and on the kernel's version |
| Repair after the host refuses | By then a call is half done, and the repair itself has no mapping to spare |
| Count regions, and have each host make the count true | Built. Each carrier keeps an upper bound, two more for each change. When that nears the limit it reads `/proc/self/maps`, and copies the most fragmented regions into new mappings |

## Guard pages on Linux 6.1

The package raises the sysctl, but a container may not. Only the last of these was built.

| Option | Why not, or why |
|---|---|
| Write-protect guards with `userfaultfd` | A read of a guard would fault on 6.13 and not on 6.1, so replicas could differ |
| `userfaultfd` for missing pages | The first touch of every stack page would take a signal, for servers of any size |
| Arm only the running thread's guard | A stray store into another's would succeed, and be in no checkpoint |
| Fold: make idle stacks inaccessible, so that they merge with their guards | It only ever adds faults, which are repaired as for parked stacks. It needs no feature, and does nothing until the host runs short, near 30,000 threads |

Folded stacks merge only if they share an `anon_vma`. So the first stack of a run is touched before it is
split, and the others inherit from it. A fork undoes that in the child, whose stacks are then copied as fragments.

A run of stacks needs one mapping, but counting it as one would be wrong. Freeing a stack splits the run, so
`munmap` could fail at the limit, and the C library then aborts. At a third for each further
region, freeing a stack never adds to the count.

With `vm.max_map_count` at 65,530 and guard regions refused as on 6.1, on a busy machine:

| diod, with four load generators of 10,000 connections | 0.2.0 | Now |
|---|---|---|
| Connections | All three runtimes died at about 32,700 | 40,000 verified across a crash of the primary, with no reset |
| The carrier's mappings at 30,000 and 40,000 | | 60,255 and 49,457 |

That run had a pause of 52 s, which we took for folding. In a repeat, a profile put 95% of the time in
diod's own code, while the first generator's 10,000 connections closed. `test_limits.py` has a lighter client.

Making room stops the server. We timed each such step while `process_test --gtest_filter='*Crowding*/0'`
ran under `old-kernel`, with 40,000 threads:

| Step | Pause |
|---|---|
| Folding 4,096 stacks, and listing the host's mappings; once for each 4,000 or so that are opened | 50 to 130 ms, mostly 65 |
| In a forked child, copying all stacks into one mapping (the first version, on a busy machine) | 1.2 to 2.1 s, once |
| The same, copying only the shortest stretch that frees 4,096 mappings | 0.23 to 0.37 s, each time |

The second version takes longer in all, but keeps each pause within the promise.

At the limit diod does not abort. With 808 mappings allowed, it served 1,022 of 1,300 connections,
wrote "error creating connection" for the others, and took new ones once those had gone.

## Memory

| Option | Why not, or why |
|---|---|
| Give each of a machine's groups an equal share | Wastes most of it when one is large, and is blind to other programs |
| Count each pipe, lock and timer in bytes | Dozens of places to keep right, and it misses page tables and stacks |
| Log the measured use, and let the limit be half of that plus what is available | Built. Groups then yield to each other with no agreement, and the largest is the first to be killed |

The first version (d32bc33) treated all that had been mapped since the last measurement as touched, as
0.2.0 did. That had been harmless only because 0.2.0 never went below 4 GiB. We told the replicas that they had
2 GiB, and paused all three for 14 s under the mean load. One run each:

| What may be mapped between two measurements | Highest use | Result |
|---|---|---|
| What the limit of 1 GiB has left | 434 MiB | diod was refused memory, and closed 100 of 3,125 connections |
| That, or 4 GiB if more (15711ba) | 404 MiB | All verified |

The price is that on a small machine, a server which maps and touches gigabytes at once is killed and not
refused. Linux would do the same.

One machine's free memory must not decide, or a program that fills it would kill the server on all three. So
settings take the least of three, and what is free takes the middle, as [disk space](disk-space.md) does.

The tests give replicas a false `/proc/meminfo`. Once, we also ran the package on Debian's 6.1 in qemu, with
`MemoryMax=600M` and `TasksMax=200`. A leak got ENOMEM after 280 MiB, the 24th fork got EAGAIN, and a child
that slowly touched 896 MiB was killed through the log. No runtime died. One that touched as much within a
single entry killed each runtime twice, and then became a logged death. Its parent's connection lived on.

## `mlock`

Locking on the host would need a privilege, and could fail on one replica alone. Refusing always would stop
servers that insist on it. Memory that no machine can swap out is locked in effect, so the call succeeds just
then, and the packaged unit turns swap off. Checkpoints hold locked memory like any other.
