# A bad index block that was good in the page cache was never mended

Status: fixed

**Found by** an independent model tester.

**How it showed.** The replica left service 8 times in 40 s, and the block stayed bad.

**Cause.** The scrub reads the device. The repair read through the cache, found nothing wrong, and cleared the mark.

**Fix.** The repair drops the file's cache first. That also covers the blocks that it salvages by hash.

**Test.** `Damage.ARepairGoesByTheDeviceAndNotByTheCache` in `tests/volume/transfer_test.cc`.

**Cost.** The server's files are cold after a repair.
