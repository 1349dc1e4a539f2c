# A descriptor of a host file turned into the file that replaced it, or killed the runtimes

Status: fixed

**Found by** an independent model tester. The server had a file in `/tmp` open, mapped and locked, and the host
replaced it. When the server opened the new one for writing, the old descriptor and mapping gave its bytes, and
it had the old lock. If the new one was a symbolic link, touching the mapping killed every runtime.

**Cause.** A host file's inode number was a hash of its path, and copying a file into the volume moved all
descriptors, locks and mappings with that number.

**Fix.** The host's answer names the machine and the file: device, inode and time of birth. A node takes the
number of a living node of the same file, and otherwise one that no living node of that path has.

Hashing the host's inode into the number would be simpler, but it would change at a failover, and an exclusive
lock would then be granted twice. Between machines, a file of the same path, type and size keeps the number
and so the locks. Its old descriptors move to a copy only if the bytes are equal too.

**Test.** `test_host_files.py::test_a_replaced_host_file_is_another_file`.

**Cost.** Two more numbers in each step of an answer, and one `statx`. Not measured.
