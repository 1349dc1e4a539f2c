# A process whose exit takes minutes keeps the group down

Status: open

**Found by** a model tester of [the kill of endless calls](../endless-calls.md). A worker exited with 16,000 open files, which were watched by an inotify descriptor with very many epoll interests.
The group was down in 3 of 3 runs. `restart --force` exited with 1, and `export --state` had not ended after 210 s.

**Cause.** Each close is announced to every interest. The work is finite, but every kill begins the same closes afresh.

**To try.** Announce nothing to the interests of a file that is ready already, or close an ended process's descriptors over several entries.

**Test.** None yet. `stall` in `test_endless_calls.py` shows it if the files are opened before the watcher.
