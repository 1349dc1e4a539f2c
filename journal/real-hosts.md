# Real clients, packages, disks and dashboards

**Problem.** Our tests spoke SMB and NFS through libraries, with settings of their own. The manual's recipes were never run as written, it denied NFSv3, and it said nothing of Kerberos or of disks' encryption.

## Linux's own clients

The build machine has no such clients in its kernel and no KVM, so guests are emulated. They reuse the script that boots Debian's kernel, with a tap device and a shell on a serial line.
An earlier trial had an agent in Python for commands side by side. One shell is enough, and keeps a file open from one command to the next. Two guests boot in about 15 s, and a mount's test takes 40 to 60 s on busy cores.

The tests take their settings from the manual's own blocks, on a host whose `/etc`, `/usr` and `/var` are overlays. So a recipe cannot drift from what is tested, and a test can run apt.

| Wrong guess | What was so |
|---|---|
| `flock` would do for every client | Linux's 9P client let a second machine have the lock. With `fcntl` all agree |
| A Kerberos ticket is for the name that was mounted | NFS's client asks for the address's reverse name. The recipe says so |

## Packages on a covered host

dpkg fails on a cover while the group is down, since it cannot list `/var/lib/samba`. With the group up, scripts that change owners there fail too.

| Option | Verdict |
|---|---|
| Let the cover answer while the group is down | A backup job would save an empty folder as a good one |
| dpkg's `path-exclude` | It does not reach the packages' scripts |
| Have apt always run dpkg through a wrapper of ours | It would need no thought, but would come between every package and its host, and our own removal must unmount in the real namespace |
| **`cover --empty -- COMMAND`** | Chosen. It replaces three lines of `unshare` that had to list the folders |

## LUKS

A key file on the root disk protects against little, and Tang needs another service to be up after a power cut. So the recipe uses the TPM, through systemd. The guest has an emulated one.
The test locks the disk and starts the replica's unit, which stands in for a boot. It also checks that a disk which stays locked keeps the replica from starting on the empty mount point.
It has passed once, with the real package on Debian 12, in 128 s on two idle cores (`CORES=2`). On crowded cores, six tries were stopped unfinished after 290 s. An earlier run showed that the cover service still starts, and keeps its list of folders on the root disk.

The build machine's kernel has no dm-crypt, and times under emulation mean nothing. So the manual has only the cipher's rate, from one run of `openssl speed` on a busy machine.

`doctor` gives a note and no warning, since it cannot see a cloud's encryption, and a warning that cannot be cured teaches people to skip them.

## Metrics

Quotas are counted, and not listed: a series for each of thousands of users on three replicas would swamp Prometheus. The count visits every user, so it runs every 15 s, in entries that come anyway. A resting group is woken for it after two minutes. A first version woke it every 15 s, so the runtime's tests, which run until no timer is near, never ended.
Counting only when files change was rejected, since the last write before a rest would go unseen.

Only a backup job knows that it has succeeded, as most read a cover with rsync or restic. So it says so with `backed-up`. `export` does not do that by itself: one path, or a copy for a test, is no backup.

Running the dashboards' queries on a real Prometheus found that **`targets` listed 0.0.0.0** for nodes that listen on all addresses, as the manual advises. No test had scraped its output.
Neither Debian nor conda-forge has Grafana, so nobody has seen the dashboards drawn.
