# A folder that two groups shared showed one group's files

Status: fixed

**Found by.** An independent model tester.

**How it showed.** Two groups' replicas ran on two addresses of one host, with the same `data` folder. It
showed the first group's files, and `doctor` told the second that it showed its own.

**Cause.** "On this host" meant "at the same address", and `doctor` accepted anybody's cover.

**Fix.** The cover asks the kernel whether the other replica's address is local. Unlike a claim under `/run`,
that holds while the other cover service is not running. `doctor` says whose cover it is.

**Test.** `tests/cluster/test_cover_names.py::test_a_folder_is_contested_across_a_hosts_addresses`.

**Cost.** The cover's unit now allows netlink sockets.
