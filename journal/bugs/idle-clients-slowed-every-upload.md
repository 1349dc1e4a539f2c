# Idle clients that had once uploaded slowed every later upload

Status: open

**Found by** a model tester. [The buffer budget](../buffer-budget.md) caused it, so no release has it.

**How it showed.** 3,000 clients each stored 300 kB in Redis, and fell idle. One more, 30 ms away, then took 12 s to store 2 MB on machines of 2 GiB. 0.5.0 takes 0.8 s.

**Cause.** The idle clients' empty windows used up the budget, which left the new one its floor of 8 KiB.

**Tried, and undone** (37651c7b). Windows of up to 128 KiB counted only as they were filled, which gave 1.0 s. When the room ran out, input was dropped, and one acknowledgment kept back to wake the client.
A model tester showed that Linux clients still hung for over a minute, and that some which had closed lost their uploads. The property test had been rewritten with a client that
resends everything once a segment is acknowledged, and so missed that.

**Why it is hard.** Nobody knows when an upload will end, and [a window cannot be taken back](shrinking-windows-hang-uploads.md). So 3,000 clients that each had 128 KiB a round trip keep 375 MiB.

**Test.** `Budgeted.IdleClientsThatOnceUploadedSlowNoUpload`, an expected failure.
