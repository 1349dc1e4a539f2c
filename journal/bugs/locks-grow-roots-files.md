# One user's SMB locks take room that no quota counts

Status: open

**Found by** a model tester, by reading.

**How it showed.** A user with a quota of 4 MiB took 410,000 locks. Samba's table of them grew to 8 MiB, which filled a volume of 16 MiB, and another user's upload failed. Log-ons still worked. Each GiB takes about 50 million locks.

**Cause.** The table is root's file, and counts for root, as on Linux.

**Why no fix exists.** The runtime sees only who makes the file grow. But all users share it, it grows in large steps for whoever comes next, and its room is used again without any call. Charging the caller would
give EDQUOT to someone who holds one lock, and could never be paid back. A quota for root bounds the table, and then stops everyone's locks.

**Test.** `WhatAUserAddsToRootsFileCountsForHer` in `tests/process/saving_test.cc`, which is expected to fail.
