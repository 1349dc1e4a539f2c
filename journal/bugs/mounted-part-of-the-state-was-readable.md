# The server could read a part of the state folder that was mounted elsewhere

Status: fixed

**Found by** a model tester, by reading.

**How it showed.** With a bind mount of the state's `volume`, the server could enter that folder.

**Cause.** Only the state folder itself was recognised.

**Fix.** Each host file's place in its file system is compared with the state folder's, and with those of its `log` and `volume`, which may be links. Another replica's folder on the machine is still known only by its top.

**Test.** `APartOfTheStateThatIsMountedElsewhereIsHidden` in `tests/host_fetch/host_fetch_test.cc`.

**Cost.** None.
