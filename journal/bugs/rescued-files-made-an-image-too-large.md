# Rescued files made an image too large to restore

Status: fixed

**Found by** a model tester.

**How it showed.** `init --image` refused an image with 30 MiB of files and 45 MiB of rescued ones for a limit of 64 MiB.

**Cause.** It counted all of the volume's blocks.

**Fix.** It leaves the rescued files out.

**Test.** `RescuedFilesCountForNoLimit` in `tests/volume/image_test.cc`.

**Cost.** None.
