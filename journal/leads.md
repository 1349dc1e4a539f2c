# Leads

Suspicions from independent model testers and from reviews, and what fixes left over. None has a test.
Unless it says otherwise, each comes from reading the code.

## May lose data or answer wrongly

None is known, but for the README's known issues.

## May stall or grow

- 4,000 Ganesha sessions once paused for 1,580 ms through checkpoints on a quiet machine, where they had for 17. The cause is unknown. On starved cores,
  side by side, b6e892c served 4,300 requests/s and a later build 2,900. On 16 cores each both served 6,000, and paused for 841 and 1,680 ms, so the host may be much of it.
- 3,125 Samba sessions that all began work at once [wait 10 to 20 s](crowds.md#at-full-size), and a rebuilt replica hardly gains on 6,000 of their requests a second. Its first faults could be taken on other cores. Signals to a process group, `shmctl`'s status and
  shortening a privately mapped file still visit every process.
- `doctor` exits with 0, and a warning, if all the gateways in its file are new and have yet to start. Without `--client`, `check`
  passes, with a note, a server that only hangs up on its probe. `restart` exits with 0 while the gateways have the old `ports`.
- Each new program that reads a busy view waits for a checkpoint, so `find -exec` is slow.
- If one machine's `upgrade` is over 3 s slower than the others to see a refusal, it waits for them until `--timeout`, and names the
  wrong reason. That showed in 3 runs of 25 on an overloaded machine, so the test of dropped writes now asks for only one refusal.
- Uploads with state in memory miss their 900 MB/s since log format 3. A sealing thread with a second large write in flight
  [wins back a third](sealed-sectors.md#trying-to-win-it-back), but is untested, and untimed on a disk.
- If no large frame leaves the primary, and a backup restarts just then, it takes the primary's unsent entry for its floor. It then votes only
  for that primary, and the group waits until the path is mended or the primary is stopped. A test met this once, by not waiting for the backup to count.
- On paths that lose 5%, five simulator seeds of 35,000 missed 1.5 s. Three led to fixes, which also shifted those seeds. In one a new primary handed over at once, for a path that was no better.
  In the other, resent beats had stretched a backup's patience to 500 ms, and two more timeouts followed.
- While two backups die in every cut, two seeds of 35,000 did not become protected in 100 s. In one, each copy of a checkpoint reset the wait before the next cut.
  In the other a backup waited 30 s for a checkpoint, probably from the other backup.
- A primary whose server alone is throttled, while its replica runs on time, keeps the role until it lags by 700 ms.
- `exec` leaves 12 s after passing on a signal. Amid repeated takeovers the group's kill once came later than that.
- If some interface forwards but not the clients', `status` and `doctor` name it, but exit with 0.
- A `reread` whose SIGHUP merges with one that is pending gets no verdict, and fails after a minute although the node reloaded.
- A Java thread that makes no calls keeps the compiler's threads from their turn, and runs slower code meanwhile. `-Xbatch` halved one program's time.
- Data that passes for `rdrand` (1 in 1,300 places that have its bytes), or for `cpuid` in unwritable generated code on a host that cannot
  trap it, is stepped through without limit, and would stop a server that is busy in that page. A server that is ended then is
  reported "at address 0x0".
- Shown a Haswell, glibc uses `rep movsb` up to 12 MiB instead of 512 KiB. That cost nothing on a Zen 5, and was not tried on a Zen 3 or 4.
- A heap of tens of GiB that is new since the last checkpoint could bring its first cut near 1.5 s. So could
  protecting tens of GiB of shared memory. Shared memory that has been executable is still written inside the cut.
- On machines that have shrunk, shared pages and whatever the replay writes must still fit.
- Dead clients may outlive their timeouts under a long overload, since time in which the primary reads nothing is excused.
- "Protected" may be reported while the backups can pass each other only small frames.
- `drain` of the primary once exited with 0 while neither backup reached one of two gateways.
- Room cut from an open file stays with its claim while that writes once a minute, so truncating a busy log frees nothing.
- Forks are allowed up to three quarters of the machine, a cut doubles their page tables, and pages that a child has moved with
  `mremap` are not shared again after a restore.
- 256 host lookups that are stuck at once block the rest.
- On a full volume, a server whose own files and its users' are of one owner loses half its room with each folder that fills.
- The reset of a connection that is given up is sent only once.
- A simulator seed missed 1.5 s with a backup 113 ms away: the winner was in a cut, handed over, and the second election
  cost 0.5 s.

## Never tried by a tester

The packaged units under systemd, cgroup v2, views of users other than root, groups that share machines, and the clients'
timers under CUBIC. None of the fixes for Intel has run on Intel, and no group has really mixed processors.
Only the simulator has lost a disk, and never two, while a laggard copies the checkpoint that a new leader offers before its first commit.
