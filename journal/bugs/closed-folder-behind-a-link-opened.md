# A closed folder behind a linked `data` folder opened on a host that lacked it
Status: fixed

**Found by** a model tester.

**How it showed.** `data` named a link to `vol/private/share`, and `private` had mode 0750. After a restart on a host with no `vol`, an outsider read
the files, through the server and in a view.

**Cause.** The volume recorded only the folders above the name as it was written, and others were made up with mode 0755. A host without the link
skipped them altogether.

**Fix.** The volume also records each link's target, and the folders to which that leads. On a host that lacks the link, whoever enters the `data`
folder must be able to search those. A view closes the link's folder if one of them is closed.

**Wrong guesses and failed tries.** Making up the link itself was dropped on paper. Removing a link on the host is the documented cure for folders
that overlap.

**Test.** `HostFiles.AClosedFolderBehindALinkStaysClosedOnAHostThatLacksIt` in `tests/process/host_files_test.cc`, and
`test_a_closed_folder_behind_a_link_guards_a_view_from_a_host_that_lacks_both` in `tests/cluster/test_mount_guards.py`.

**Cost.** A volume of 0.5.0 learns the way only once a host that has it is the primary.
