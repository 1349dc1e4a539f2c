# A slow backup's log grew without bound

Status: fixed

**Found by** an independent model tester.

**How it showed.** With `log_size` at 32 MiB, a backup whose server ran at 0.3 of the speed held 645 MiB after 150 s.

**Cause.** It skips ahead by copying a checkpoint, and each copy doubled the gap that the next one needed. The
doubling was there so that a backup whose copy leaves a wide gap would not copy for ever.

**Fix.** The gap is measured once the copy runs, and the next copy comes when it has widened by half of `log_size`. A
backup that gains never copies again, and one that loses holds a bounded log. A fixed cap, as the tester proposed,
would bring back the endless copying for large servers.

That alone still reached 258 MiB in the tester's run. The gap was counted from what had been handed to the runtime, and
up to 80 MiB wait there. It is now counted between what the two servers have run.

**Test.** `TransferPolicyTest.ACopyThatKeepsFallingBehindNeverHoldsMuchOfTheLog`.

**Cost.** A backup that is too slow copies checkpoints more often.
