# A host file 40 folders deep gave ENOENT

Status: fixed

**Found by** an independent model tester, with a path of 1,650 bytes.

**Cause.** Each step of an answer carries its whole path, and a walk stops at 32 KiB of them. Every question began at
`/`, so it stopped at the same place, and the name that it had not reached was remembered as missing.

**Fix.** A question says which name it needs first, and the answer leaves out the folders above. So that name is always
reached. The pieces of a file are asked for in the same way.

**Test.** `test_host_files.py::test_a_deep_host_file_is_found`.

**Cost.** None; answers are shorter.
