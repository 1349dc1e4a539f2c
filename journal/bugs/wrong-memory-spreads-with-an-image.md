# One backup's wrong memory spreads with a borrowed image

Status: open

**Found by** an independent model tester, after another had suspected it.

**How it shows.** Four bytes of the server's memory are changed on one backup, as a bad chip might. Nothing reads them, so no digest differs. The primary borrows that backup's next image, and then
restores it, as after a power loss. Two replicas now agree on the wrong bytes, a client gets them, and the sound replica is rebuilt.
The next image from the other backup heals the primary's checkpoint, so with both backups up this holds about half of the time.

**Cause.** Under 0.4.0 each checkpoint came from its own replica's memory, so the others outvoted such a backup, unless one had been rebuilt from it. A loan compares only the files' hashes.

| Option, none built | Against it |
|---|---|
| Both backups cut at one entry, and the primary borrows only if their images agree | Both are then slow at once, and a replica's images must be equal byte for byte, which its own choices of pooling prevent. With one backup the primary would have to cut |
| Do not count a lender and its borrower as two votes | It is then one against one, and nothing says which is right. The group could only stall |
| The primary hashes its own memory at that entry | That needs the fork which the loan is there to spare it |

**How to avoid it.** Use memory with ECC.

**Test.** `tests/cluster/test_wrong_memory.py`, a strict expected failure.
