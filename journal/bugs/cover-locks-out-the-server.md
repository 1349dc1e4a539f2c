# A cover locked out a server that is not root

Status: fixed

**Found by.** An independent model tester.

**How it showed.** A backup's host lacked the folder above `data`, and its cover made that with mode 0700.
With that replica as the primary the server got EACCES for its own files, and could not start again.

**Cause.** The server's way to `data` leads through the primary's host's folders. A missing one was made up as
0755, and the cover's was taken for real.

**Fix.** The cover marks the folders that it makes with the sticky bit. For those, and for missing ones, the
runtime takes the permissions that it [last saw on a real one](export-opens-the-folder-above-data.md). That
also closes a hole: a host that lacked a closed folder used to let every user through.

**Failed try.** The first version missed `data` inside a scratch folder, where the way is made in the volume.
The test for `/var/tmp` showed it.

**Left.** A folder that an earlier release's cover made has no mark. `chmod +t` gives it one.

**Test.** `tests/cluster/test_cover_names.py::test_folders_that_a_cover_made_let_in_whom_the_real_ones_do`.

**Cost.** None known.
