# A linked `data` folder was empty once it was named by its real path
Status: fixed

**Found by** an independent model tester.

**How it showed.** `data` named a link, and then its target. After `restart` the server and exports had no files, under "protected".

**Cause.** The volume stores a folder under its path as spelled, and nothing asked whether a folder that had left led to the same place.

**Fix.** When `data` gains a folder, the start follows each one that has left. If it leads to, into or above the new one, the files move in
the volume, together with the record of the data folders, so that changing back moves them back.

**A wrong try.** Looking into the folder that had left met its cover, and the refusal was remembered for the server. Now its parent's listing
is asked first, and such refusals are forgotten.

**Test.** `test_files_follow_another_spelling_and_come_back` in `tests/cluster/test_data_folder_changes.py`.

**Cost.** A start that swaps a covered, linked folder for another may wait 3 s for the cover. A link that is already gone was
[handled later](respelled-after-its-link-was-gone.md).
