# `doctor` called a btrfs encrypted though one of its disks was plain

Status: fixed

**Found by** a model tester, who checked the code's assumptions against btrfs's manual.

**How it showed.** `doctor` said "is on dm-crypt" for a btrfs of two devices, if the first was.

**Cause.** It took the mount's source for the file system's only device.

**Fix.** It asks btrfs for its devices, and all must be encrypted.

**Test.** `test_a_btrfs_is_encrypted_only_if_all_its_devices_are` in `tests/cluster/test_encryption.py`. Its loop devices only pass for dm-crypt in `/sys`.

**Cost.** None.
