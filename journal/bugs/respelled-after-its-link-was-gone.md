# A `data` folder started empty if it was respelled after its link was gone

Status: fixed

**Found by** a review, and reproduced by an independent model tester.

**How it showed.** `data` named a folder through a link, and Redis saved a key there. The operator removed the link, wrote the
real path in `data`, and restarted. Redis was empty, `restart` exited with 0, and `status` said "protected".

**Cause.** [The first fix](respelled-data-folder-was-empty.md) asked the host where the old path led, and only at that start.

**Fix.** Each start records in the volume where each folder leads (`volume/spellings.h`). A new folder gets the files of
any that leads, or has led, to the same place, into it or above it.

| Case | Why one place for each present folder was not enough |
|---|---|
| The server restarts without the link, as on a host that lacks it, and is respelled later | The last place is then the path itself. So up to 16 are kept |
| The folder leaves at one start, and comes back under another name at a later one | Past folders stay on record |
| The operator changes back, with the link still gone | The files' old name counts as one of their places |
| Two names have files for one place | The record is in the order of service, and the latest wins. Otherwise a stale copy could be served |
| The folder was renamed on the host, or the volume is from before 0.5.0 and the link is gone | No record can tell. A start is refused if a folder with files leaves, while a new one would be empty |

The record is one more attribute of the root, so older volumes open unchanged, and gain it at their first start.

**Rejected without a try.** Storing files under the path without links would tie them to one host's links, and a link that is
pointed at a new disk would then empty the folder.

At first a start was refused only if the old path was gone, so as to keep swapping folders simple. But a cover or a package makes that path anew, and the
new folder then started empty. Now the swap is also refused if the host has the new folder. Refusing every swap was tried first, and needlessly stopped one to a folder that did not exist.

**Tests.** Both in `tests/cluster/test_data_spellings.py` failed before the fix. `tests/volume/spellings_test.cc` has the rules.

**Cost.** Replacing a folder that has files by an unrelated one that the host has takes two restarts.
