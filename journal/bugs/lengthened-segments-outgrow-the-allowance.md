# Lengthened segments took the log over its allowance

Status: fixed

**Found by** `test_a_small_log_keeps_to_its_allowance`, which failed 2 runs of 52 in an earlier trial.

**How it showed.** With `log_size` at 32 MiB, a backup down and writes of 1 MiB, the log took 49 MiB of the 48 allowed.

**Cause.** A frame that is large for its segment runs over the end, and the longer file is used again. So the same 25
files grew from 39 to 49 MiB. Spare files were weighed against the room only at a trim and twice a second, and were then
allowed to fill it to the last byte. Whatever grew in between came on top.

**Fix.** Growth counts from when its frame is placed, before the write starts, and spares give way at once. They may fill
only seven eighths of the room, since another thread deletes them.

| Lost | Why |
|---|---|
| Hold the frame until the spare is gone | The room follows the disk's free space, so commits could wait for gigabytes to be freed |
| Never run over the end | An entry cannot be split, and files of 1.5 MiB would each hold one of 1 MiB |
| Cut a file back when it is recycled | It grows again at its next use, each time through the file system's journal |

**Test.** `StoreTest.SpareFilesGiveWayToFramesThatLengthenOthers`. The cluster test is unchanged. It passed 51 runs of 51
at a load average of 40 to 65, with peaks of 35 to 43 MiB.

**Cost.** A log whose peaks come within an eighth of its room makes some files again for each.
