# At a limit, a file could not be made private

Status: fixed

**Found by** a model tester.

**How it showed.** At her quota, a user saved a file for herself alone through Samba. The list was refused, the file stayed open to all, and her next save filled it. Nor could "Everyone" be taken off an imported file.

**Cause.** A file's first attribute takes a block, and only root's could pass a limit. `smbd` sets a POSIX list as the user.

**Fix.** A list of up to 3.5 KiB may pass the limits, whoever sets it, up to the volume's ceiling. Lists may add a sixteenth to a quota that is full, or 1 MiB if that is more. That is counted from when it was last kept, so it also serves a user whose quota was lowered. Root's own POSIX lists are not bounded.

**Wrong guesses and failed tries.** The first try let only lists with a denying entry pass. Samba's list for one user has none. The second let every file's first block pass, so a user who made her files first could store twice her quota. Counting a block for each file from the start was not built: it would halve what a quota holds of small files.

**Test.** `AFirstListCanShutSomeoneOut` and `ShortListsPassAQuotaOnlyALittleUnlessRootSetsThem` in `tests/process/saving_test.cc`.

**Cost.** Beyond that allowance a first list gives EDQUOT. A mode, or a list that the file already has, can always be changed.
