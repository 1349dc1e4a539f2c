# Leads

Suspicions from independent model testers and from reviews, and what fixes left over. None has a test.
Unless it says otherwise, each comes from reading the code.

## May lose data or answer wrongly

- A command is answered by all three disks, and two are lost. If the third returns and dies again before they have copied
  its log, the gateways' word lowers their floor, and they go on without the write.
- A packet without a timestamp that is delayed before it reaches a gateway's host may pass for a later connection's.
- Taking the inner of two linked `data` folders out before the first start after `upgrade` may serve the stale copy.
- `upgrade` does not ask when the old release kills the server in the replay, as under the lower limits of an operator's shell.
- An image written with `--skip-damaged` has `lost+found` outside `data`, where neither `init --image` nor an export of it looks.
- A `data` folder that is respelled after its old path has stopped leading there starts empty. Its files stay in the volume.
- A kill after deadly cuts picks its victim by mapped size, not by use.
- `recv(MSG_OOB)` after a reset differed from Linux, and one `fchmod` gave EROFS.
- Under a cover, immutable files, read-only mounts and network file systems are not moved aside, so a snapshot still shows them.
  A second group on the very same folder imports the originals.
- An upgrade undoes renames and removals of the host's names in scratch folders.
- One audit of PostgreSQL, at a load average of 79, flagged promise 5: a wiped replica and a whole one served while the
  third was down. The restart rule allows that with the gateways' word, so the audit's window is the likelier fault.

## May stall or grow

- `doctor` exits with 0, and a warning, if all the gateways in its file are new and have yet to start. Without `--client`, `check`
  passes, with a note, a server that only hangs up on its probe. `restart` exits with 0 while the gateways have the old `ports`.
- Each new program that reads a busy view waits for a checkpoint, so `find -exec` is slow.
- Where no large frame passes between replicas, and a primary is deposed before it resigns, `status` says "protected" for
  the first half second of its successor. One simulator seed in 8,000 showed it.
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
timers under CUBIC.
