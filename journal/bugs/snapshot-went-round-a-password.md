# A snapshot let anyone past a web server's password
Status: fixed

**Found by** a model tester.

**How it showed.** nginx wanted a password for `/private/`. Once the operator had scheduled snapshots, it gave
`/.snapshots/@GMT-TIME/private/salaries` to anyone. A schedule's names are easy to guess.

**Cause.** Every server saw `.snapshots`. Files keep their permissions there, but a server's own rules go by path.

**Fix.** The server sees it, by name or by handle, only with `show_snapshots = true`, which is logged with each start. Jobs always see it. While there
are snapshots the server cannot make that name, since the operator would restore from its files.

**Wrong guesses and failed tries.** Showing them to root alone was dropped on paper: Ganesha and many web servers read as root, and Samba reads as its
user.

**Test.** `Snapshots.AreHiddenFromTheServerAndNotFromJobs` in `tests/process/hidden_snapshots_test.cc`, and the default in
`tests/config/config_test.cc`.

**Cost.** A group that serves previous versions needs the setting before its next `restart`. `status` has a note if its server looks in vain. A field
in `Start`.
