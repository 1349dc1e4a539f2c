# The figures of 0.5.0, run by run

Commit 0da9c646 and 0.4.0 (9f53f1e) took three turns each on a 32-core AMD EPYC machine that ran nothing else. Its host took processors away for at most 3 s a turn. No row lost a connection or got a wrong byte.
Each command is `bench/table --warm-up 2 --seconds 4` and what the first column says. The rows that 0.4.0 ran too had `--no-bare`, except in its first turn. Times are in ms.

| Arguments | Measure | 0.5.0 | 0.4.0 |
|---|---|---|---|
| `crash --crashes 6` | Worst; median | 32, 34, 27; 25, 25, 24 | |
| | Worst rejoin | 33, 38, 38 | |
| `crash-hot-memory --crashes 4` | Worst; median | 44, 77, 41; 38, 35, 33 | |
| | Worst rejoin; with BBR's probes | 242, 22, 26; 242, 128, 34 | |
| `crash-active --crashes 4` | Worst; median | 248, 248, 506; 237, 238, 325 | |
| `crash-standby --crashes 2` | Worst | 25, 29, 26 | |
| `roll-memory --crashes 5` | Worst replica; gateway | 9, 213, 8; 248, 251, 311 | |
| `latency` | p50 | 2.00, 2.08, 1.92 | 1.49, 1.50, 1.46 |
| | p99 | 3.55, 3.58, 3.42 | 2.91, 2.62, 2.56 |
| | Cores | 2.39, 2.41, 2.39 | 2.89, 2.95, 2.89 |
| `upload-memory` | MB/s | 791, 834, 853 | 993, 992, 1,009 |
| `upload` | MB/s | 576, 612, 600 | 665, 683, 697 |
| `download` | MB/s | 1,662, 1,573, 1,546 | 1,655, 1,722, 1,754 |
| `redis` | Thousands of requests/s | 247, 307, 235 | 312, 273, 284 |
| `greedy --no-bare --seconds 8` | p99; worst | 38.6, 5.3, 7.3; 485, 81, 72 | 1,036, 995, 1,098; 10,448, 10,057, 10,249\* |
| `crowd --no-bare --seconds 8` | p50; worst | 8.6, 8.1, 9.1; 554, 549, 531 | 186, 261, 148; 656, 624, 730\* |
| `hot-memory`, for 55 s and for 30 s | p99; worst | 6.7, 6.8, 6.4; 33, 14, 19\* | 16.0, 7.0, 7.5; 57, 16, 18\* |

\* In other sittings on such machines. There 0.4.0's primary made no checkpoint within its 30 s, and 0.5.0 was a slightly earlier build.

**The mean load's median is 0.5 ms worse than in 0.4.0,** for a sixth fewer cores. We had put the price of [gathering](entry-pacing.md#gathering-at-the-gateway) at 0.2 to 0.3 ms, though one of its sittings showed 0.6.

**Four single pauses have no known cause,** since the runs kept no logs: 242 ms in a hot rejoin, 506 with the active gateway, 213 in a replica's upgrade, and 485 beside the greedy client.
The second and third would fit clients' own retransmission timers of 200 ms.

The manual's other figures are older. The first version's are in [the baseline](baseline.md), the cold share's in [foreseen reads](foreseen-reads.md), Samba's in [crowds](crowds.md#at-full-size), and those of twice the hot load in
[peak rejoins](peak-rejoins.md). The five minutes of the hot load and Ganesha's row are one run each of 06cec45d. 0.4.0's crashes are from three earlier turns, which gave 79 to 97 ms at the mean load and 142 to 173 at the hot.
The bare server beside a crowd is an earlier trial's. 0.3.0's rates are in [sealed sectors](sealed-sectors.md#against-030-in-a-burst-and-for-longer). On the machine that tried that page's last design, an upload to disk held about 150 MB/s over 25 s.
