# A copy on a narrow disk crawls

Status: open

**Found by** a model tester, once, on a crowded machine:

```sh
python3 -m tests.audit run diod DIR --seed 1 --load 1000 --preset hot --log-size 256MiB --disk-mb 45 --volatile-disks --kinds rejoining
```

**How it shows.** The input was about 17 MB/s. Copies of 100 MB took 11 to 18 s, and one after a power loss took 49 s. The audit gave up waiting for a copy after 60 s. Nothing was lost or wrong.

**Cause.** It is not traced, and 0.7.0 was not run beside it. We suspect [the turns on the disk](../disk-turns.md), which give a copy about a fifth of the disk while the log is late.

**Tests.** It has none.
