# Changing `data` could hide files or bring old ones back, and `export` could omit a folder

Status: fixed

**Found by** independent model testers, as four bugs:

| Steps | Result |
|---|---|
| Widen `data` from `app/db` to `app` during an upgrade | The server started, and `app` held only `db` |
| Take a folder out, change it on the host, and add it again | The server had the old files |
| Add a scratch folder in which the server has files | It had an empty folder |
| Export from a machine with an older configuration | A folder was missing, with exit 0 |

**Cause.** Only the runtime's state told a `data` folder from a folder on the way to one. It held every
folder of every start, and an upgrade dropped it. `export` went by the local configuration. The check of a new
folder looked at the host alone.

**Fix.** An attribute of the volume's root lists the folders of the last start that got all of them. `init`
writes it, images carry it, and `export` goes by it. Any other folder is new, and is refused if the host or
scratch has files there. Emptying the host's folder brings back what the group stored earlier.

An attribute needs no new volume format, and no server or view sees the root's. For a volume without it the
folders are inferred: one that only leads the way is root's, has mode 755, holds only folders, and was last
accessed at its birth, which no import is. Taking the configuration on trust would have kept the first bug. A
wrong guess costs at most a refusal with advice, and an export of the guessed folders still has every file.

Moving scratch files into the new folder was rejected: if another folder were then refused and the operator
went back, they would be out of sight.

**Tests.** `tests/volume/data_folders_test.cc` and `tests/cluster/test_data_folders.py`.

**Cost.** The names in `data` may total 63 KiB.
