# Where the time goes

**Problem.** Speed work had gone by single figures, such as a worst pause. This page sets each phase of the main job beside what the hardware allows, and says what the machines did meanwhile.

## Method

```sh
bench/breakdown lab spare                   # As root, on 32 cores and 64 GB; under three minutes each
bench/breakdown lab ordinary --apart 2
bench/breakdown lab ordinary --crashes 1    # Only the crash that also loses the disk
```

The hot group runs on diod: 9,400 connections, 25,000 requests a second, 158 MB/s in and 250 out, with every reply checked. After 20 s of steady load the primary crashes, and returns 10 s later with its disk.
Once it is ready, the next primary crashes, and returns with an empty disk. The same load runs on a bare diod first, as a control. No run had a reset or a wrong byte.

| Hardware | Each replica's disk | Its card | Round trip |
|---|---|---|---|
| To spare | ext4 on a device in memory, which takes 1,480 MB/s | No limit | 0.06 ms |
| Ordinary | The same, held to 343 MB/s of reads and writes together, in the order of their arrival | 731 MB/s | 0.05 ms |
| Ordinary, apart | The same | The same | 2.35 ms |

**The limits** come from three things that each run measures on idle machines: a round trip (R), a durable write of 8 KiB (W), and the bare server's median under the same load (B).

| Phase | Limit | Why |
|---|---|---|
| A request | B + W + 2 R | It goes from the gateway to the primary and to one backup, and is written once. Where the gateway is on the client's machine, B holds one of the two trips |
| A failover | 4 R + 2 W + a request | One trip each to find the primary silent, to vote, to commit the first entry and to fence, and writes for the vote and the entry. It allows nothing for [the detector's patience](failure-detector.md), which is 16 ms by choice |
| A rejoin | The lesser of a copy and, if the disk was kept, a replay | A copy is the checkpoint's bytes over what the live log leaves of the disk or the card. A replay is the 10 s of log that were missed. Both are stretched by the share of time that the server needs for the live load |

**The shares** are measured on each machine. A replica has two threads that everything passes through, the *node's* and the *server's*. The kernel's counts of their time are read every 5 ms.
They are given as four percentages: computing, queued for a processor, blocked in the kernel (on a disk, or a page), and asleep until given work. Sending is the cores that the links' own threads take.
A disk is busy while it has a request under way. The stages are [the nodes' own timers](stage-timing.md), as means in ms. They overlap.

Half of the connections are idle, so the spread over connections is of the 4,700 that send requests, by the longest wait of each. In a failover it is of those that were waiting during it.
A group has three machines, so their spread is simply the three, by role. The client's own TCP (BBR) stalls a connection for some 200 ms when it measures the path, and that is named where it was last.

## 5e9ca037, on one machine

32 virtual AMD cores that ran nothing else; one run for each column, at full size. The middle one's rejoin with its disk is from a second run.

| | To spare | Ordinary | Ordinary, apart |
|---|---|---|---|
| **A request: limit, ms** | **0.66** | **0.70** | **5.3** |
| Half; 90%; 99%; last | **6.4**; 8.3; 10.4; 166 | **20**; 26; 34; 336 | **26**; 32; 39; 254 |
| The bare server's | 0.4; 0.9; 1.6; 7 | 0.4; 0.9; 1.7; 7 | 0.4; 0.9; 1.7; 5, not apart |
| Connections: half; 90%; last | 9.8; 12; 165 | 30; 35; 334 | 36; 43; 254 |
| Primary: node; server | 64/1/1/34; 58/3/0/39 | 49/7/0/44; 56/4/3/37 | 54/4/0/41; 63/2/3/33 |
| Backups: node; server | 34/9/0/56; 59/3/0/38 | 24/6/0/70; 56/4/7/33 | 24/5/0/71; 62/2/7/29 |
| Primary's sending: cores; MB/s | 0.9; 575 | 1.0; 575 | 1.1; 575 |
| Disks: busy; MB/s written | 58-67%; 246-282 | 79-88%; 173-242 | 79-88%; 174-242 |
| In the gateway, until settled | 4.9 | 16.7 | 21.8 |
| In the primary | 3.8 | 14.7 | 18.1 |
| Of that: gathering; to a backup; **its disk**; the server; sending | 0.3; 0.7; **2.4**; 0.8; 0.3 | 1.0; 1.9; **10.2**; 1.8; 0.4 | 0.8; 4.6; **10.5**; 2.0; 0.4 |
| The last were | The client's BBR. Otherwise 46 ms | BBR. Otherwise uploaders, 251 ms | BBR. Otherwise uploaders, 111 ms |
| **A failover: limit, ms** | **1.2** | **1.3** | **15** |
| The successor serves | 24, and 18 | 31 | 42 |
| Connections: half; 90%; last | 44; 47; **53**, and 35; 39; **41** | 87; 98; **117** | 176; 186; **212** |
| Its node until it serves | 16/3/0/80 | 10/4/0/87 | 13/1/0/86 |
| From then to the 90%: node; server | 72/9/0/19; 62/9/0/29 | 66/13/0/21; 66/2/0/33 | 59/14/0/27; 60/4/3/32 |
| The last were | Uploaders | Uploaders | Uploaders |
| **A rejoin with its disk: limit, s** | **1.8** | **13** | **16** |
| Ready after | **16.2** | **Not in 50** | **Not in 70** |
| Starting; restoring; replaying; copying; comparing memory | 2.3; 1.1; 3.9; 1.8; **7.1** | **13.6**; 1.1; **27**; 8.3; none | **13.9**; 0.8; **46.5**; 8.9; none |
| Input carried, MB/s | 158 | 148 | 145 |
| Requests: half; 90%; 99%; last | 5.2; 8.6; 13; 99 | 55; 110; 274; 1,262 | 71; 125; 344; 1,589 |
| Connections: half; 90%; last | 11; 16; 99 | 259; 317; **1,250** | 371; 413; **1,578** |
| Joiner: node; server | 37/4/8/51; 52/1/0/46 | 17/4/25/53; not measured | 20/5/18/58; 34/1/1/64 |
| Primary's disk: busy; MB/s read + written | 59%; 144 + 296 | 96%; 90 + 212 | 97%; 100 + 205 |
| **A rejoin with an empty disk: limit, s** | **1.8** | **13** | |
| Ready after | **14.5** | **Not in 60** | |
| Waiting; copying; restoring; replaying; comparing memory | 1.9; 2.1; 0.5; 2.9; **7.1** | **15.2**; 7.6; 0.8; **36.4**; none | |
| Input carried, MB/s | 158 | 139 | |
| Requests: half; 90%; 99%; last | 6.2; 9.5; 15; 23 | 74; 147; 307; 1,638 | |
| Connections: half; 90%; last | 13; 18; 23 | 258; 328; **1,626** | |
| Joiner: node; server | 37/6/0/57; 51/1/0/47 | 22/6/0/72; 43/2/1/55 | |
| Primary's disk: busy; MB/s read + written | 61%; 174 + 315 | 98%; 124 + 187 | |
| The last were | Of every role | Uploaders, behind the primary's disk | |

**What it shows.** No thread is ever full, and no machine is slower than another. The time goes to waiting.

- **A request waits for the disk,** also when that has bandwidth left. A small write takes 0.2 ms on an idle ordinary disk, and the log's take 10 ms on one that is used to 56%. That is 29 times the limit in all.
- **A failover's tail is short:** from the 90% to the last it is 2 to 26 ms. But on ordinary hardware, three quarters of the pause come after the successor serves. It then works off what arrived meanwhile, with a disk that takes 2.2 times the input and threads that are two thirds busy.
- **On ordinary hardware a rejoin does not end,** and it causes the only pauses of over a second. A restarted replica first reads its whole log, for 14 s. It is then fed from the primary's disk, which every commit needs while the third replica is away, and loses ground.
  It gives up and copies, and is behind again. An empty one first copied the checkpoint of entry 1, and was sent the log from there.
- **With hardware to spare, half of a rejoin is the comparing of memory,** during which nothing is short of anything.

**A wrong guess** was that this machine's real disk, which takes 2,100 MB/s, has room to spare for three replicas (`lab shared`). It was 89% busy at 560 MB/s. The median was 47 ms, uploaders waited 2.1 s with no fault,
the successor served after 306 ms, and the rejoin did not end in 50 s.

## 9d61501a, on one machine

The same, with [one window](one-window.md) over the backlogs, and with a joiner that starts at the live log and opens its own log from outlines. Later commits are not measured here.
Figures in brackets are those of 5e9ca037. One run for each column.

| | To spare | Ordinary | Ordinary, apart |
|---|---|---|---|
| **A request: limit, ms** | **0.62** | **0.74** | **5.2** |
| Half; 90%; 99%; last | **6.2** (6.4); 8.3; 11; 131 | **18** (20); 24; 33; 381 | **24** (26); 31; 40; 256 |
| The bare server's | 0.3; 0.9; 1.6; 7 | 0.4; 1.0; 1.7; 5 | 0.3; 0.8; 1.6; 5, not apart |
| Connections: half; 90%; last | 10; 14; 130 | 29; 35; 378 | 36; 46; 255 |
| Primary: node; server | 66/1/0/33; 60/2/0/37 | 48/7/0/45; 54/4/5/38 | 51/5/0/43; 58/3/4/35 |
| Backups: node; server | 34/10/0/56; 60/3/1/37 | 24/6/0/70; 54/4/6/37 | 24/5/0/71; 57/3/7/33 |
| Primary's sending: cores; MB/s | 0.9; 576 | 1.0; 575 | 1.1; 575 |
| Disks: busy; MB/s written | 59-60%; 235-276 | 79-85%; 174-227 | 80-86%; 174-228 |
| In the gateway; in the primary | 4.7; 3.5 | 15.6; 13.6 | 20.6; 16.7 |
| Of that: gathering; to a backup; **its disk**; the server; sending | 0.3; 0.7; **2.1**; 0.8; 0.3 | 1.0; 1.9; **11.2**; 1.7; 0.4 | 0.9; 4.4; **11.3**; 1.8; 0.4 |
| The last were | The client's BBR. Otherwise 21 ms | BBR. Otherwise 151 ms | BBR. Otherwise 141 ms |
| **A failover: limit, ms** | **1.2** | **1.4** | **15** |
| The successor serves | 20, and 18 | 28, and 32 | 48, and 36 |
| Connections: half; 90%; last | 40; 45; **57** (53), and 27; 30; **33** | 72; 83; **96** (117), and 59; 71; **94** | 119; 133; **179** (212), and 108; 114; **143** |
| Its node until it serves | 25/7/0/67 | 14/1/0/85 | 6/1/0/93 |
| From then to the 90%: node; server | 61/14/14/11; 78/9/0/13 | 69/14/0/17; 64/1/0/34 | 56/12/12/19; 45/4/0/51 |
| The last were | Uploaders | Uploaders and downloaders | Uploaders |
| **A rejoin with its disk: limit, s** | **1.7** | **11** | **13** |
| Ready after | **12.9** (16.2) | **17.9** (not in 50) | **26.6** (not in 70) |
| Starting; waiting; copying; restoring; replaying; comparing memory | 0.5; none; 1.8; 0.5; 1.8; **8.2** | 0.6; none; **9.4**; 0.8; **7.2**; none | 0.9; **7.0**; **9.7**; 0.5; **8.5**; none |
| Input carried, MB/s | 158 | 156 (148) | 158 (145) |
| Requests: half; 90%; 99%; last | 5.0; 6.7; 9.9; 141 | 45; 74; 266; 1,212 | 31; 67; 105; 1,147 |
| Connections: half; 90%; last | 8.3; 12; 141 | 126; 369; **1,205** (1,250) | 94; 121; **1,136** (1,578) |
| Joiner: node; server | 38/7/1/54; 56/2/0/42 | 23/8/1/68; 44/0/1/56 | 25/7/1/68; 33/0/0/66 |
| Primary's disk: busy; MB/s read + written | 47%; 0 + 324 | 87%; 0 + 230 | 86%; 0 + 229 |
| **A rejoin with an empty disk: limit, s** | **1.7** | **11** | **13** |
| Ready after | **7.4** (14.5) | **17.9** (not in 60) | **25.8** |
| Waiting; copying; restoring; replaying; comparing memory | 0.6; 3.1; 0.8; 2.1; 0.8 | 1.1; **7.8**; 0.5; **8.4**; none | 0.3; **14.6**, for two copies; 0.8; 6.4; 3.7 |
| Requests: half; 90%; 99%; last | 5.8; 8.3; 12; 168 | 28; 46; 74; 446 | 25; 40; 65; 754 |
| Connections: half; 90%; last | 9.4; 13; 167 | 57; 77; **443** (1,626) | 59; 82; **749** |
| Joiner: node; server | 31/8/0/61; 43/0/0/56 | 23/7/0/69; 44/0/2/54 | 22/6/0/72; 33/1/1/66 |
| The last were | BBR. Otherwise 16 ms | Uploaders, behind the primary's disk | BBR, and uploaders |

**What changed.** Rejoins on ordinary hardware now end, in 1.6 to 2.1 times the limit, and the group carries its whole load meanwhile. The primary no longer reads its disk for them.

**What stands in the way.**

- A request is still 5 to 25 times the limit, and the largest part is the log's write on a disk that is busy with other writes.
- In a rejoin, [uploaders still wait for over a second](bugs/rejoin-on-ordinary-disks-holds-up-uploads.md). It is a true tail: 90% of the connections wait under 370 ms.
- A larger copy is slow. With 4 GiB of files (`--stored 4 --apart 2 --crashes 1 --down 3`), the joiner took in about 55 MB/s beside the log, where its disk has 185 to spare, and was still copying after 75 s. In that run the successor served only after 110 ms.
- With hardware to spare, the comparing of memory can still be two thirds of a rejoin.

## dc86395c, before the disk's turns and the head start

One run of `bench/breakdown lab ordinary --apart 2`, on another machine than the tables above, with quicker cores. [A power loss](power-loss.md) and [Samba's rejoin](rejoining-a-crowd.md) have tables of their own.

| | dc86395c |
|---|---|
| **A request: limit, ms** | **5.4** |
| Half; 90%; 99%; last | **10.9**; 14.2; 17.9; 215 |
| Primary: node; server | 60/0/1/39; 50/0/3/46 |
| Disks: busy; MB/s written | 86-87%; 201-222 |
| In the primary; of that, to a backup; its disk | 7.1; 3.0; 4.1 |
| The last were | The client's BBR. Otherwise 31 ms |
| **A failover: limit, ms** | **15.7** |
| The successor serves | 32, and 31 |
| Connections: half; 90%; last | 78; 84; **92**, and 56; 62; **72** |
| From then to the 90%: node; server | 55/0/0/44; 56/1/7/36 |
| **A rejoin with its disk: limit, s** | **10.4** |
| Ready after | **15.1** |
| Starting; waiting; copying; restoring; replaying | 0.5; 3.3; 6.9; 1.5; 2.8 |
| Requests: half; 90%; 99%; last | 24; 46; 221; 557 |
| Disks busy: primary; source; joiner | 89%; 95%; 86% |
| The last were | Uploaders |
| **With an empty disk: limit, s** | **11.0** |
| Ready after | **13.6** |
| Starting; copying; restoring; replaying | 0.2; 7.9; 1.3; 4.1 |
| Requests: half; 90%; 99%; last | 17.7; 33; 41; 274 |

A rejoin's phases came one after another, and each waited for a disk. That chose [the head start](head-start.md) and [the disk's turns](disk-turns.md).

## On separate machines

**The question.** On one machine, all nodes share processors and memory, and the disks and the distance are modelled. With a real disk, a card and round trips for each replica, do the same waits lead?

```sh
bench/fleet bundle    # Then copy bench/ and out/bundle, and on all four machines:
bench/breakdown machine --replicas A B C --client D --scale 0.5 --disk-mb 940 --card-mb 517 --patience 70 --state DIR --out LOGS
bench/breakdown table LOGS...
```

**The size reached is half of the hot traffic,** on all 9,400 connections. Each machine had eight virtual AMD cores, and the client's ran the gateway. Their network goes through tunnels on those cores, which in an earlier trial
carried 290 MB/s between two machines and 517 out of one. So the primary's 289 MB/s left about as much room as an ordinary card does, and the full load does not fit. Speeds differ between such machines by up to two times.
Each column is one run of 5e9ca037 on four machines of its own, with 30 s of steady load. A capped disk reads 172 MB/s and writes as much. The cap acts above the device, so its busy share cannot be seen.

| | Disks of 940 MB/s | Disks of 2.2 times the input |
|---|---|---|
| Round trip; durable write, ms | 3.0; 0.29 | 2.3; 0.21 |
| The bare server: MB/s in; half; 90%; 99%; last | 79; 8.6; 25; 64; 250 | **44**; 227; 786; 2,425; 8,520 |
| **A request: limit, ms** | **12** | None, since the control itself fell behind |
| MB/s in; half; 90%; 99%; last | 79; **16**; 25; 59; 377 | 72; **50**; 147; 512; 1,311 |
| Connections: half; 90%; last | 35; 128; 377 | 131; 253; 1,306 |
| Primary: node; server; sending cores | 45/2/0/53; 37/1/0/62; 0.6 | 40/4/0/56; 38/2/0/60; 0.6 |
| Backups: node; server | 26/1/0/73; 44/1/0/55 | 23/1/0/76; 39/1/0/60 |
| In the gateway; in the primary | 15.1; 6.8 | 45; 15 |
| Of that: gathering; **to a backup**; its disk; the server; sending | 0.6; **3.9**; 1.6; 1.1; 0.4 | 1.0; **8.7**; 5.3; 2.3; 1.8 |
| **A failover: limit, ms** | **24** | |
| The successor serves; its node until then | 90 and 102; 4/0/0/96 | 94; 5/0/0/95 |
| Connections: half; 90%; last | 148; 169; **721**, and 190; 1,142; **2,547** | 194; 216; **363** |
| From then to the 90%: node; server | 46/1/0/53; 27/1/0/71 | 40/5/0/55; 52/0/0/47 |
| **A rejoin with its disk: limit; ready after, s** | **3.1; 36.5** | **7.2; not in 70** |
| Starting; restoring; replaying; copying | 2.0; 2.9; **25.4**; 6.2 | **25.7**; 2.6; **30.3**; 11.1 |
| MB/s in; connections: half; 90%; last | 60; 188; 429; **2,186** | 62; 706; 1,021; **7,096** |
| To a backup; the primary's disk, ms | **10.1**; 2.5 | 7.2; **23.6** |
| Joiner: node; server | 20/0/3/77; 31/0/0/69 | 16/0/35/49; 28/0/0/72 |
| **With an empty disk: limit; ready after, s** | **3.1; 33.1** | **18; 56.5** |
| Waiting; copying; restoring; replaying | 2.1; **14.8**; 1.6; **14.7** | 5.2; **26.0**; 2.7; **22.7** |
| MB/s in; connections: half; 90%; last | 75; 479; 903; **5,294** | 45; 3,961; 4,468; **26,243** |
| To a backup; the primary's disk, ms | **31**; 2.1 | **28**; 2.4 |
| The last were | Uploaders, while no backup took the entries | The same, and full links |

**The answer is no: here the network leads.** With no fault, the fast machines are within 1.4 times the limit, and every thread is asleep for over half of the time.
In a rejoin the disks are 22 to 42% busy, but the time to reach the one good backup grows three to eight times, as the copy and the backlog share the same cards. The wait of 2.5 s at the second failover began 2.3 s before the crash.
Over half of a failover passes before the successor serves, asleep. That is three times as long as on one machine, and we did not trace why.

The second column's machines were poorer, as their control shows. Its second crash came while the first replica was still behind, so that pause of 26 s is of a group without a spare.
Its primary also handed over three times, once as the load began and twice in a rejoin. Two were for "its machine is slow", and one for a slow path to the gateway.

**7d9b6335, on eight other machines,** had the window and the new joiner. With the disk kept it was ready after 23 s, and after 19 on capped disks. With an empty disk it took 19.5 s on the capped ones. On the fast ones it was not ready in 70 s, since its copy ran at 20 MB/s.
But the median with no fault was 116 ms on one set, and clients waited for up to 11 s. **We guessed that the window had caused this, and that was not borne out.** Both builds then ran in turns on the same machines, under steady load:

| | Runs, in order: the median; the worst pause, ms (the bare server's median just before) |
|---|---|
| One set | Old 36; 4,701 (68). New 18; 772 (6.1). Old: its load recorded nothing in the measured time. New 29; 2,002 (24) |
| The other | New 9.3; 219 (5.8). Old 8.6; 244 (2.8). New 8.8; 226 (2.4). Old 77; 4,369 (2.5) |

So these machines vary tenfold from minute to minute, for both builds and for the bare server. They show which wait leads, but a single run on them cannot compare two builds, and its worst pause may be the machines' own.
