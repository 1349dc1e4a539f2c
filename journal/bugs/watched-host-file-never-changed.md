# Watching a host file in a scratch folder froze it for good
Status: fixed

**Found by** a model tester.

**How it showed.** sshd took a user's keys from root's file under `/run`. She watched that file with inotify for a moment. Root then took her key out,
and she still logged in, after `reload` and `restart` too.

**Cause.** `inotify_add_watch` copied the file into the volume, so that the server's later changes would reach the watch. A copy hides the host's
file. So did one made by `chown` to -1 and -1, which anyone may call, by `chmod` to the same mode, by a refused call, and by opening for writing.

**Fix.** A watch copies nothing, and moves to the copy when one is made. `chown` and `chmod` that change nothing copy nothing. For all other calls, a
copy that is as it was made when its last holder lets go is dropped, and the host's file shows again.

**Wrong guesses and failed tries.** The time of change cannot tell an idle copy: a call that copies a file and renames it leaves that equal to its
time of birth. So old copies cannot be told from the server's own files, and new ones are compared by hashes of their attributes and content.

**Test.** `IdleCall.HidesNoLaterChangeOnTheHost`, and the three tests after it, in `tests/process/host_files_test.cc`.

**Cost.** A host file that is opened for writing again and again, and never written, is copied each time. Copies that 0.5.0 made stay.
