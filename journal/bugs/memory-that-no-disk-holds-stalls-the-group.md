# A server whose memory fits on no disk stalls the group

Status: open

**Found by** a model tester, beside [a forking server's checkpoint](forked-heap-filled-the-disks.md). 0.6.0 has it too.

**How it shows.** A server held 400 MiB of random bytes on disks of 300 MiB, and a client kept sending. Every checkpoint failed with ENOSPC, and the primary changed about ten times in two minutes, with pauses of up to 20 s.
After 110 MB of input nobody was served. `restart --force` then found no primary, was refused, or did not end. With disks of 2 GiB the group came back by itself, and still had its connection.

**Cause,** from reading. Each replay comes to the same overdue cut, whose failure ends the runtime. A full disk is the machine's lack and never the server's fault, so the group kills nothing.
No replica leads for long enough to log the operator's kill.

**To try.** Count the disks' room in the server's memory limit, so that it gets ENOMEM first. Or let a replica whose cut has lacked room serve on without one.

**Test.** `test_a_server_whose_memory_fits_on_no_disk_can_be_restarted` in `tests/cluster/test_recovery_disks.py`, an expected failure. It also checks that larger disks bring the group back.
