# A folder that was added to `data` lost its default access list
Status: fixed

**Found by** a model tester.

**How it showed.** Root prepared an empty folder whose default list gave new files to one group alone, and added it to `data`. New files were then
open to all, and that group could not write them.

**Cause.** The host was asked only for a folder's access list. So its default list was lost, in scratch and `logs` folders too, and so was Samba's
`security.NTACL`.

**Fix.** The host's answer has a folder's default list, and all attributes of one in `data`. An added folder takes them, as do the folders between it
and a former one inside it. Scratch and `logs` folders follow the host's default list, unless the server has set its own.

**Test.** `HostFiles.AnAddedDataFolderKeepsItsAttributes` and `AScratchFolderFollowsTheDefaultList` in `tests/process/host_files_test.cc`.

**Cost.** A field in the host's answers, and one more `getxattr` for each folder that is fetched. A replica that is not root cannot see `trusted.*`
attributes. A folder that 0.5.0 added stays as it is, since its lists may have been changed on purpose.
