# Uploads wait for seconds when the disks cannot keep up

Status: open

**Found by** the audit's hot parts.

**How it shows.** `python3 -m tests.audit all DIR hot-1 --seed 901`, as the first run on a new virtual machine: uploaders wait 5 to 8 s. Hardly any other client waits 1.5 s.

**Cause.** Each write of the log then takes 0.1 to 0.7 s, and the group carries under half of the load. [The journal](../hot-rejoins.md#the-long-waits) has the evidence, what we infer from it, and a fix to try.

**How to avoid it.** Use disks that take well over twice the peak input.

**Test.** None but that command.
