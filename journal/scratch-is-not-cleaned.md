# Should anything clean the scratch folders?

**Problem.** What a server leaves in `/tmp`, `/run` or `/dev/shm` stays for good, and counts towards `volume_limit`. A host empties those at each boot.

| Option | Verdict |
|---|---|
| Empty them at a `restart` | Not built. The manual promises that they last, and on Linux they outlive a service's restart too |
| Empty them when all replicas have restarted | Not built. The server lives through that, and still uses its files |
| Remove what is old, as `systemd-tmpfiles` can | Not built. Reading moves no access time here, so a file that is read every day looks as old as a forgotten one |
| **Leave it to the operator** | Chosen. Nothing tells litter from a file that the server needs. Users' scratch files count for their quotas, and `understudy exec -- find /tmp -type f -mtime +30 -delete` does what a host's timer would |
