# Leads

Suspicions from independent model testers and from reviews, and what fixes left over. None has a test.
Unless it says otherwise, each comes from reading the code.

## May lose data or answer wrongly

None is known, but for the README's known issues.

## May stall or grow

- When 1,000 Samba sessions leave at once, the others [wait up to 4.7 s](crowds.md#a-rush-of-log-ons). A close starts out priced at nothing, and what it costs after its first turn is not counted.
- 3,125 Samba sessions that all began work at once [wait 10 to 20 s](crowds.md#where-the-start-of-work-goes), and a rebuild under 6,000 of their requests a second takes 50 s. Signals to a process group, `shmctl`'s status and
  shortening a privately mapped file still visit every process.
- `doctor` exits with 0, and a warning, if all the gateways in its file are new and have yet to start. Without `--client`, `check`
  passes, with a note, a server that only hangs up on its probe. `restart` exits with 0 while the gateways have the old `ports`.
- A new program on a view still waits for a checkpoint if its path leads through a folder whose names have just changed.
- Allocating 100 GiB [paused other clients](bugs/fallocate-wrote-zeros.md) for up to 1.1 s on four overloaded cores. It has not been timed on a quiet machine.
- Each checkpoint writes the whole manifest, which [grows with the gaps](large-shares.md#still-missed) in a store.
- If one machine's `upgrade` is over 3 s slower than the others to see a refusal, it waits for them until `--timeout`, and names the
  wrong reason. That showed in 3 runs of 25 on an overloaded machine, so the test of dropped writes now asks for only one refusal.
- A burst of uploads is [a quarter slower than in 0.3.0](sealed-sectors.md#against-030-in-a-burst-and-for-longer), and Redis about a tenth. Sealing explains only part of the first, and nobody has traced the second.
- If no large frame leaves the primary, and a backup restarts just then, it takes the primary's unsent entry for its floor. It then votes only
  for that primary, and the group waits until the path is mended or the primary is stopped. A test met this once, by not waiting for the backup to count.
- In a systemd-nspawn container, `init` as root on the first replica's host is refused as if it ran elsewhere. This was seen, and went away once the container's own boot id was
  unmounted. A machine id would not do instead, since cloned machines share it, and their inode numbers too.
- The tutorial's four machines, as containers in one emulated guest on busy cores, formed a group and rolled a machine. But once keepalived ran, nodes' loops were up to 7 s late, and
  the group served nobody for half a minute. Starvation is the likely cause: in namespaces on the real processor, the same steps passed.
- [Three simulator seeds of 78,000](simulator.md#the-run-for-050) are not fully explained. Two miss 1.5 s beside a laggard. In one, a group needs `trust` after all three restarted and one disk was wiped.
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
- A checkpoint's copy is not paced by the network. In [the fleet](whole-fleet.md), catching up went with pauses of up to 447 ms.
- `init` asks its questions of one group after another. For 128 groups it took 15 s in all.
- The fleet's summary in `status` counts no gateway as well if forwarding is off, even one that serves only its own host.

## Never tried by a tester

The packaged units under systemd, cgroup v2, views of users other than root, groups that share machines, and the clients'
timers under CUBIC. None of the fixes for Intel has run on Intel, and no group has really mixed processors.
Only the simulator has lost a disk, and never two, while a laggard copies the checkpoint that a new leader offers before its first commit.
