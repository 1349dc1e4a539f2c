# `init --image` restored a part of a folder as the whole

Status: fixed

**Found by** a model tester.

**How it showed.** An image made with `--path` formed a group that had only that subfolder, with no warning.

**Cause.** Nothing compared `data` with the folders that the image records.

**Fix.** A `data` folder may be wider than what the image records only by folders that merely led the way. That holds for older images too.

**Test.** `Image.APartOfAFolderIsNotRestoredAsTheWhole`.

**Cost.** None.
