# A closed folder behind a `data` link guarded neither a new link nor a cover without it

Status: fixed

**Found by** a model tester, by reading.

**How it showed.** A `data` folder was moved into a closed one on the host, and a link left in its place. Outsiders could enter it until the next `restart`. And on a host without the link, the cover made a plain folder there, and showed the files to anyone.

**Cause.** The folders behind a link were worked out once, at the start. A cover relied on its host's folders alone.

**Fix.** They are worked out whenever the host is asked about the way, and followed from then on. A cover whose host lacks the link applies them itself, as other views do.

**Test.** `ADataFolderThatBecomesALinkIsGuardedByTheFoldersBehindThat` in `tests/process/host_files_test.cc`, and `test_a_closed_folder_behind_a_link_guards_a_cover_on_a_host_without_the_link` in `tests/cluster/test_cover.py`.

**Cost.** Such a cover is open to root alone.
