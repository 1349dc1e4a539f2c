# The data path's rebuild, step by step

What the whole product did as the steps arrived. Each part's own entry has its trials.

## The targets

The rows of `bench/table`, with `--seconds 3 --warm-up 1 --no-bare`, on virtual machines of 32 AMD
EPYC cores that ran nothing else. Their hosts had other tenants, and 0.2.0's own median ran from 2.4
to 5.6 ms. So compare only within one block, whose builds took turns on one machine. Bulk is in MB/s.

| Commit | Adds | Mean p50 / p99, ms | Cores | Upload, memory | Upload, disk | Download | Redis, k/s |
|---|---|--:|--:|--:|--:|--:|--:|
| **Medians of three** | | | | | | | |
| 2c6890d | 0.2.0 | 2.78 / 5.6 | 3.96 | 399 | 291 | 582 | 266 |
| f265b4a | All since then, up to attachments on links | 3.30 / 7.5 | 4.07 | 274 | 218 | 391 | 305 |
| 443b8dd | Digests in the log's frames | 2.56 / 4.9 | 3.66 | 299 | 295 | 449 | 258 |
| 6907369 | The gateway reads packets once | 2.72 / 5.7 | 3.72 | 337 | 294 | 497 | 245 |
| 08fdca3 | One wait; stage timing | 2.08 / 4.5 | 3.55 | 375 | 283 | 297 | 278 |
| **Medians of three, 2 s each** | | | | | | | |
| d95a4e3 | Before the next four | 1.86 / 4.3 | 3.47 | 314 | | 349 | |
| 83de123 | Lanes | 1.63 / 3.4 | 3.33 | 559 | | 669 | |
| fa99323 | File writes behind the server | 1.62 / 3.5 | 3.37 | 535 | | 681 | |
| 43f35a2 | One buffer | 1.60 / 3.6 | 3.37 | 703 | | 778 | |
| 688d385 | io_uring | 1.60 / 3.5 | 3.11 | 726 | | 826 | |
| **One run** | | | | | | | |
| 2c6890d | 0.2.0 | 3.17 / 6.8 | 4.14 | 380 | 270 | 629 | 278 |
| c32b71e | Lanes, one buffer, io_uring, file writes behind the server | 1.73 / 3.2 | 3.16 | 926 | 667 | 940 | 314 |
| **Medians of three** | | | | | | | |
| 2c6890d | 0.2.0 | 2.75 / 5.6 | 4.03 | 405 | 293 | 617 | 271 |
| 30fbcc8 | A longer queue to the gateway; overlapping small writes | 1.57 / 3.5 | 3.05 | 940 | 658 | 1,670 | 310 |
| | Its range | 1.44-1.63 / 2.8-4.3 | 2.81-3.06 | 933-1,023 | 646-732 | 1,559-1,752 | 308-312 |
| | Target | 1.0 / 2.4 | 2.4 | 900 | 600 | 1,200 | 2× bare |

Bulk meets its targets. The mean load and Redis do not: bare Redis with eight I/O threads served
184,000-206,000 a second, so the ratio went from 1.36 to 1.56. Differences under a fifth in the first
block are within its noise.

In the second block, the first three builds also have the fixes 2037c72 (a wrong assertion) and
43f35a2 (a slow `Buffer::append`). Three steps gained more than the spread of their runs:

- Lanes added 78% to upload and 92% to download.
- One buffer added 31% and 14%. That step also has dac54aa, a longer queue to the primary.
- io_uring saved 0.21-0.26 cores at the mean load in each round.

File writes behind the server gained nothing on these rows at that point. Upload to disk was not run.

**What is left,** from one profile of each at 5fc8398:

- At the mean load, 36% of the primary's main thread and of the relay went to waking others and being
  woken, and 9% and 6% to TLS. Nothing else reached 2.5%.
- Under Redis three threads in series were nearly full: the relay 86%, the primary's main 91% and the
  server's 97%.
- The generator is no limit. On bare diod it carried 4,800-5,700 MB/s up and 6,000-7,400 down, at a
  median of 1.0-1.2 ms (three runs).

## The other rows

One run of each, with three crashes or hand-overs, at c32b71e or (starred) 30fbcc8.

| Row | 0.2.0 | After |
|---|--:|--:|
| Crash, median ms: mean load; far clients; hot load* | 78; 143; 268 | 73; 137; 137 |
| Worst pause while rejoining: mean load; hot load* | 47; 1,461 | 20; 1,082 |
| Hand-over, median ms | 12 | 9 |
| Hot load*, p50 / p99 in ms | 11.4 / 40 | 5.3 / 12 |
| p99 with one backup frozen; late; on a slow disk | 4.5; 28; 7.7 | 2.9; 26; 3.9 |
| Both backups late, p50 in ms | 103 | 102 |
| One lone connection, p50 in ms | 1.33 | 1.04 |

`bench/servers`, protected, in thousands of requests a second, from runs of 2 s:

| Server | Runs | 0.2.0 | After |
|---|--:|--:|--:|
| PostgreSQL* | 3 | 6.3-6.9 | 5.9-7.0 |
| asyncio* | 3 | 16.1-19.4 | 16.0-18.5 |
| NATS* | 3 | 18.5-24.7 | 21.3-23.6 |
| nginx*; Mosquitto* | 1 | 57; 106 | 64; 110 |
| Redis; beanstalkd | 1 | 86; 37 | 91; 77 |

One run at c32b71e had the first four 16-25% lower, and we took that for a regression. Three more
left only memcached, which was 2-16% lower in each of the four pairs.

## The rows that looked worse, measured again

0.2.0 and a64c431 took turns on one machine. Each cell lists its runs.

| Row | 0.2.0 | a64c431 |
|---|--:|--:|
| memcached for 4 s, thousands of requests a second | 110, 106, 94 | 108, 110, 110 |
| Its µs a request: the relay | 8.0, 8.4, 9.5 | 8.4, 8.2, 8.2 |
| The primary's main thread | 8.1, 8.4, 9.3 | 8.4, 8.4, 8.5 |
| The primary's server thread | 3.4, 3.4, 3.6 | 3.5, 3.4, 3.4 |
| Far clients, four crashes a run: worst pause at a crash, ms | 200, 185 | 218, 227 |
| Worst pause while rejoining, ms | 138, 115 | 102, 129 |
| An idle group for 4 s, share of a core | 5.8%, 4.5% | **6.5%, 5.8%** |

- **memcached's loss did not repeat.** In both builds the relay and the primary's main thread are
  about 90% busy, and the server's under 40%. One profile of the server's thread in each build was
  alike: 47-48% in the runtime, 36-38% in the server and 15-16% in the kernel.
- **Nor did a pause of 242 ms while rejoining,** which c32b71e had once with far clients, against
  0.2.0's 119. Over 30 crashes 0.2.0 has had 452.
- **An idle group costs a little more** in both pairs, as it did at c32b71e (7.3% against 7.0%). The
  cause is not known.

**An idle connection** seemed to have grown from 1.94 to 2.24 KiB on the primary. But that measure let
0.2.0's connections reuse heap that start-up had freed. Since da04dd9 the row waits 65 s for freed
memory to go back. One run of each then gave 2.26 KiB on 0.2.0's primary (2.21 on a backup), and 2.38
(2.33) now. The sizes of `tcp::Record` and `tcp::Connection` are unchanged, and 839f81d, before this
work, already had about 2 MB more in the runtime's heap at 30,000 connections.

## Disks that allow 3,000 operations a second

`bench/fleet` with the mean load for 20 s, on four virtual machines of four cores, 1-2 ms apart.
State was on ext4 on a loop device, where a durable write costs the disk several operations.
Operations are those of the busiest replica. Each cell lists its runs.

| Build | Disks | p50, ms | p99, ms | Median second's p99 | Operations/s |
|---|---|---|---|---|---|
| **First machines** | | | | | |
| 0.2.0 | Free | 9.1, 7.7, 7.6 | 85, 69, 68 | | 5,800-6,700 |
| 0.2.0 | 3,000 | 25, 22, 18 | 122, 89, 102 | | 3,000 in another run |
| 76075e5 | Free | 10.1 | 84 | 20 | 2,300 |
| 76075e5 | 3,000 | 10.4 | 21 | 19 | 1,800 |
| 76075e5 | 1,200 | 11.0 | 104 | 19 | 970 |
| **Second machines** | | | | | |
| 0.2.0 | Free | 13.4, 10.4 | 195, 117 | 27, 20 | 6,000-6,100 |
| b0e9ac0 | Free | 17.2, 9.6, 15.5 | 150, 135, 172 | 34, 20, 29 | 2,400-2,900 |
| b0e9ac0 | 3,000 | 10.9, 14.2, 13.4 | 86, 156, 148 | 20, 30, 29 | 1,600-2,300 |

With state on the machines' own file system instead, 0.2.0's p99 was 24, 97 and 89 on free disks and 104,
101 and 80 on capped ones. That of 76075e5 was 62 and 32, and 29 and 34.

The cap nearly tripled 0.2.0's median, and no longer shows: the ratio of the median p99s is 1.0. But a
run's p99 says little here. In every build it is set by a few stalls of 80-200 ms between the gateway
and the primary, while the primary's `total` stage keeps a p99 under 25 ms. A bare UDP echo on that
path often stalled too, for up to half a second. And the load now fits under this cap unpaced, so
only the run at 1,200 shows the pacing at work. Machines that are closer together would write more often.
