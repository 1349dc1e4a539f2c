# Open bugs that have no test yet

Model testers showed those that are marked ✓ on the real programs. The others are known from runs or readings that the journal records.
Each moves to [its own file](bugs/README.md) when it gets a test or a fix. The causes come from reading. Each table is worst first.

## Wrong answers

0.5.0 gets the first and third right. The second was not tried on it.

| What goes wrong | Cause, or where to look |
|---|---|
| ✓ Amid a roll, with the third replica stopped and wrong memory on a backup of 0.5.0, that backup answers and the sound copy is overwritten | `break_tie` replays, and so hands over to one that knows of no [dispute](bugs/rebuild-copied-wrong-memory.md). 9b8c04a6 has a partial fix and a test, which the gate has not seen |
| ✓ If one machine's memory goes wrong twice while the third is away, the wrong bytes are served | `no_two_agree` takes the server for one that is not deterministic. 565a73b9 has a fix, likewise |
| ✓ A wrong byte on a backup, a stopped third and an `export` leave the group down after the third returns | No swept checkpoint is left to break the tie. `restart --force` does. 5ef73a35 has a partial fix, likewise |
| ✓ `upgrade` from 0.3.0 or 0.4.0 believes a wrapper that traps the signal and exits with 0, though the server failed to save | 5b096ce9 has a test and an attempt. It made every server with several processes need `--kill`, and was not taken |
| ✓ `--force=` and `--accept-data-loss=` with an empty value count as consent | CLI11 drops the value. 1f806f92 has a fix and a test, which the gate has not seen |

## Hangs and pauses

| What goes wrong | Cause, or where to look |
|---|---|
| ✓ A server with more memory than its disks can hold stalls the group once the log is full, and `restart --force` does not get in | Each replay comes to the same overdue cut, whose failure ends the runtime. [Its kin](bugs/forked-heap-filled-the-disks.md) |
| ✓ If the first replica crashes within milliseconds of `init`'s "formed", all three stay in epoch 0 until `trust`. Nothing is lost | e8b7454d has a test and an account |
| If a gateway's delay to the backups leaps to 150 ms just as the primary fails, what it held for 3,125 clients takes up to 1.8 s | [The eighth audit](audits.md#the-eighth-audit). It did not recur in 48 tries, nor in 32 on 0.5.0 |
