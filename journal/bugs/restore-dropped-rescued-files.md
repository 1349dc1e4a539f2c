# `init --image` dropped a rescued image's `lost+found` in silence

Status: fixed

**Found by** a review, and reproduced by an independent model tester.

**How it showed.** One block of a folder's names was damaged on the last disk. `export --skip-damaged --image` put about 200 of its 3,000
files in `lost+found`. `init --image` left them out, and exited with 0 and no word.

**Cause.** Each reader of an image chose paths by itself, and none asked what else was there.

**Fix.** `volume/image.h` works out all that a choice of paths leaves. The same question turned up the other rows.

| In the image | Before | Now |
|---|---|---|
| `lost+found` | `init` dropped it. An export dropped it with a warning | The group keeps it, `init` names it, and every export has it |
| A folder, or a part of one, that the new group's `data` lacks | `init` dropped it in silence | `init` names it |
| A folder that had left `data`, saved with `--path` | An export refused, or dropped it with a warning | An export of an image has all of it |
| `export-losses.txt` | Nobody read it, so a copy of the image looked whole | Both warn, and an export passes it on |
| `lost+found`, and new damage | The second rescue could not make its folder | It makes `lost+found.2` |

**Rejected without a try.** Restoring the whole image would give a group that is meant to take over one folder the room and the secrets
of all. Putting `lost+found` into a `data` folder would show clients files whose guarding folders are unknown.

**Tests.** `tests/volume/image_test.cc`, and `tests/cluster/test_images.py`, which failed before the fix.

**Cost.** One listing of each folder on the way to `data`.
