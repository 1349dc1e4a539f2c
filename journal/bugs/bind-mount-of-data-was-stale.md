# The server read stale files through a bind mount of its own `data`

Status: fixed

**Found by** a review, and then reproduced.

**How it showed.** The host had a bind mount of a `data` folder, of a folder in it, or of one above it. By that name
the server read the files from before `init`. A replica without CAP_DAC_READ_SEARCH also let its server read another
group's view.

**Cause.** Folders were known by their paths, and covers only through `/run/understudy/originals`.

**Fix.** Each step of a host lookup is placed in its file system by the table of mounts (`base/aliases.cc`). If it lies
in `data`, under a cover or in a view, and its name does not, the server gets EREMOTE. Comparing inodes was rejected
without a try: it misses subfolders, and a `data` folder that hangs would hold up every lookup.

A `data` folder that was named through a symbolic link was at first recognised only while it was covered. Its links are now followed whenever the mounts change.

**Tests.** `test_a_server_is_refused_the_stale_names_of_its_own_data` and
`test_a_replica_that_cannot_see_the_originals_still_refuses_a_cover` in `tests/cluster/test_cover_names.py`.

**Cost.** Two more system calls for each step of a host lookup.
