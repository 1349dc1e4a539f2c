# Uploads wait for seconds when the disks cannot keep up

Status: fixed in part

**Found by** the audit's hot parts.

**How it showed.** `python3 -m tests.audit all DIR hot-1 hot-2 --seed 901`, on a machine whose memory is untouched: uploaders waited 4 to 8 s, and other clients 0.3 s.

**Cause.** Up to 48 MiB queued for the disks, in front of TCP's acknowledgments. An upload paid for that queue in each of its round trips.

**Fix.** The primary reopens windows only as fast as it commits, in equal parts. A disk with a long latency gets larger writes. [The journal](../input-ration.md) has the figures, and the variants that failed.

**What is left.** Windows that are open already cannot be taken back. So in the first seconds after the disks drop to two thirds of the hot load, the busiest uploads wait up to 2 s. Below half of it, the
clients' own queues are longer than 1.5 s. The audit's first run on a new virtual machine meets that, and still fails. Disks of under 32 MiB/s get no help.

**Tests.** `tests/tcp/ration_test.cc`, `tests/replica/intake_test.cc` and `tests/log/write_size_test.cc`. `WindowsThatWereOpenStillLetSecondsOfInputIn` is the expected failure.

**Cost.** A slowdown of 3 to 6 s may cost the busiest uploader up to a second more than it did. One more field in the link protocol.
