# No store could be made in a btrfs folder with a compression flag

Status: fixed

**Found by** a model that compared the code with Linux's.

**How it showed.** With `chattr +c` or `+m` on the folder, `init` and `mirror` failed with "cannot turn off copy-on-write".

**Cause.** btrfs refuses that flag if the file's old flags say anything of compression, and one call changed both.

**Fix.** It takes two calls.

**Test.** `OnBtrfs.SoDoesOneInAFolderThatCompressesOrNeverDoes` in `tests/volume`.
