# A user could not open her own pipe by `/dev/stdin`
Status: fixed

**Found by** a model tester.

**How it showed.** Under a root sshd, `cmp <(a) <(b)` gave "Permission denied", and `... | sort /dev/stdin > list` left the list empty.

**Cause.** Every pipe and socket had the configured `user` as its owner, and `fchown` and `fchmod` did nothing to them.

**Fix.** Each has an owner, a group and a mode, at first its maker's, which change by Linux's rules. Those replace the two copies that sockets kept,
for SO_REUSEPORT and for a Unix socket's file.

**Test.** `Users.PipesAndSocketsAreTheirMakers` and `OnlyItsOwnerChangesAPipeOrSocket` in `tests/syscalls/users_test.cc`.

**Cost.** 12 bytes for each socket.
