# At a limit, a file could not be made private

Status: fixed

**Found by** a model tester.

**How it showed.** At her quota, a user saved a file for herself alone through Samba. The list was refused, the file stayed open to all, and her next save filled it. Nor could "Everyone" be taken off an imported file.

**Cause.** A file's first attribute takes a block, and only root's could pass a limit. `smbd` sets a POSIX list as the user.

**Fix.** A list of up to 3.5 KiB may pass the limits, whoever sets it, up to the volume's ceiling.

**Wrong guesses and failed tries.** The first try let only lists with a denying entry pass. Samba's list for one user has none.

**Test.** `AFirstListCanShutSomeoneOut` in `tests/process/saving_test.cc`.

**Cost.** A quota may be passed by a block for each file.
