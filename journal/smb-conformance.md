# Does Samba answer as it does bare?

**Problem.** [A first run](many-processes.md) of smbtorture's smb2 suites, with 60 s for each, had three verdicts worse than bare.

| Test | What it was |
|---|---|
| `dir.large-files` | It passes, in 23 s for 4.8 bare |
| `compound_find.compound_find_close` | It passes, in 52 s for 12 |
| `notify.valid-req` | It is unsteady without us. In nine further runs it failed twice bare, and never protected |

The first two send their requests one at a time, so each waits for its own commit. These times are from a shared disk, at a load average over 40.

A later run of 59 suites, with the same 60 s for each, had no verdict worse than bare's 431. `dir.large-files` did not end in that time, on four busy cores. Six suites, among them `lease` and `oplock`,
outlast it bare too, so their last tests were not compared.

pjdfstest has not been run: Debian does not package it. `tests/syscalls` and `tests/cluster/random_file_calls.py` compare file calls with Linux instead.
