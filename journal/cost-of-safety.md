# What did the fixes after 0.2.0 cost?

**Problem.** Several fixes added work to each system call or log entry: the look at
[AVX-512's registers](processor.md), each process's processor time, the moment of a
[death](logged-deaths.md), the [volume's reserves](full-volume.md), the
[metering of memory](host-limits.md) and [paged mappings](paged-mappings.md). Their sum had not been
timed.

0.2.0 (2c6890d) and the new code took turns on a quiet 32-core machine, an AMD EPYC. Figures are
medians, with the least and the most. No run is left out.

## Three short runs, at 46a9f0e

```sh
bench/call_cost patched clock thread-switch process-switch fork --repeats 1
build/understudy check --restores=0 --until-exit --output --data EMPTY_FOLDER -- build/file-calls-bench
bench/table latency redis bulk idle crash --seconds 3 --crashes 3
```

| | 0.2.0 | Now |
|---|---|---|
| A patched call, ns | 79 (77-87) | 85 (84-92) |
| Reading the clock, ns | 85 (82-97) | 90 (89-96) |
| Switching threads, ns | 560 (400-600) | 360 (190-640) |
| Switching processes, ns | 4,650 (4,650-6,300) | 5,550 (4,400-5,900) |
| `fork`, µs | 683 (675-777) | 770 (723-803) |
| `pwrite`, ns | 3,990 (3,413-4,683) | 4,402 (3,631-5,535) |
| `pread`, ns | 2,287 (1,888-2,450) | 2,308 (2,119-2,338) |
| `stat`, ns | 627 (608-629) | 629 (625-638) |
| `open` and `close`, ns | 1,018 (1,015-1,024) | 1,066 (1,061-1,066) |
| `flock` and unlock, ns | 399 (393-403) | 432 (420-439) |
| Open, read and close `/etc/hosts`, ns | 2,537 (2,536-2,545) | 2,691 (2,591-2,946) |
| p99 at the mean load, ms | 5.6 (5.2-5.6) | 6.1 (5.5-7.0) |
| Redis, thousands of requests/s | 302 (284-323) | 274 (229-289) |
| Upload, MB/s | 285 (283-335) | 264 (244-304) |
| Download, MB/s | 645 (579-722) | 624 (555-636) |
| An idle group just after its start, % of a core | 5.3 (4.0-8.0) | 9.0 (8.3-10.3) |
| Pause at a crash, ms, over nine | 76 (73-83) | 78 (76-81) |

During the new code's first run, which gave its lowest rates, the virtual machine waited 30 s for its
host's processors. In the others it waited 3 s at most.

## Five longer runs, at a469976

These are the loads of `bench/table latency redis --seconds 9`, without the bare servers. The idle
group had 5 s to settle, and its time is the sum of `/proc/PID/task/*/schedstat` over 6 s.

| | 0.2.0 | Now |
|---|---|---|
| A patched call, ns | 76 (76-77) | 85 (81-88) |
| `fork`, µs | 691 (652-742) | 789 (668-854) |
| p50 at the mean load, ms | 2.8 (2.6-3.1) | 2.7 (2.6-3.0) |
| p99 at the mean load, ms | 5.8 (5.3-7.6) | 6.2 (5.3-8.1) |
| Redis, thousands of requests/s | 280 (245-304) | 267 (253-286) |
| Its p99, ms | 15.0 (14.3-16.3) | 16.0 (15.1-17.7) |
| An idle group, % of a core | 3.6 (3.1-3.9) | 5.6 (4.9-6.6) |

## Where it goes

**A call costs 9 ns more.** In `perf record` of the patched loop, `may_go_on`, which notes the moment
of a death, has 5% of the samples, or 4 ns. The entry code, which now looks at the wide registers,
went from 30% to 44%, partly at the expense of its neighbours. Both are the fixes themselves. Under
Redis's load `may_go_on` is 0.3% of all samples, and no function of ours grew by more.

**An idle group costs 2% of a core more,** for three replicas together. The replicas' background
threads, where the host's resources are now read twice a second, went from 0.17% to 0.51%. The
runtimes', where the server's memory is now measured once a second, went from 0.16% to 2.0%. That is
6 ms a pass, but on a busy machine a pass took under 1 ms. The difference is not explained.

**Redis and `fork` may be slower,** by 5 to 9% and by 13%. Their medians were worse in both sets, but
the ranges overlap. Under `strace -f -c`, a `fork` makes the same host calls as before.

**Choice.** Nothing was removed. I had expected the work for each entry to show in latency and in the
profiles, and it does in neither beyond the spread. The meter's pass was [looked at next](thin-server-thread.md#winning-back-what-the-fixes-cost).
