# Changes to the folders above a mount, to `logs` folders and to removed scratch folders never showed

Status: fixed

**Found by** an independent model tester. After `chmod 700` on the folder above `data` and on a `logs` folder, `nobody`
still read the files in both. A folder in `/tmp` that the host had removed was still there.

**Cause.** The way to each mount is pinned, so that a host which lacks it does no harm, and it kept its first facts.
A scratch folder's copy ignored a missing original.

**Fix.** Pinned folders are rechecked, and take new facts in place. That happens in the background: asking when the
folder is next used would let a stuck host block the way to `data`. A copy goes with its original, unless the server
has files in it or has renamed or changed it, or the machine that lacks it is not the one that had it.

That was not enough for `logs`, as the tester's case showed. A folder followed the host when its parent found it,
and the top of a mount is not found by a parent. Entering a mount now does it too. So does a relative path, since
a working directory or an open folder kept its old permissions in the same way.

**Tests.** `test_host_files.py::test_the_way_to_a_mount_follows_the_hosts_permissions`,
`test_an_open_host_folder_follows_the_hosts_permissions` and
`test_a_folder_that_the_host_removes_goes_unless_the_server_has_used_it`.

**Cost.** One more question for each pinned folder that changes on the host, at most every 2 s. Not measured.
