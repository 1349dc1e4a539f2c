# `init` imported a torn file that was written through a mapping

Status: fixed

**Found by** a model tester.

**How it showed.** The old server had not been stopped, and kept storing to two pages of a mapped database. The group was formed from a file whose pages were hundreds of updates apart.

**Cause.** `init` compares times of change before and after the import. Linux moves that time only at the first store to a clean page, and a busy database's pages are dirty.

**Fix.** The file systems are synced between the first survey and the import, so any later store faults and is dated. They are synced again before the second survey, for those that date a store as they write it out.
tmpfs never cleans a page, so its files are hashed in both surveys.

The second sync then made `init` fail once in the gate. A running cover saw the new manifest and put the originals aside, and the survey took that for a change. The manifest is now hidden until the survey has passed.
It is still visible for the moment between the import's end and that renaming. Writing it only after the survey would close that.

| Rejected | Why |
|---|---|
| Sync before the first survey | The first idea. A busy writer dirties the page again before the survey reads its time, and all later stores go unseen |
| Read everything twice | It doubles an import of terabytes |
| Ask for a read lease, which fails while a file is open for writing | It needs the file's owner or CAP_LEASE, and a replica is neither |

Reading this code showed a second way: if a file vanished under both surveys, each gave up with a sum of zero, and the two agreed. A survey that gives up now counts as a change.

**Test.** `ShowsAStoreThroughAMapping` in `tests/replica/import_survey_test.cc`.

**Cost.** Two syncs. Another machine's stores to a network file system are seen only once it has sent them.
