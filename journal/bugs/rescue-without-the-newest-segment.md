# A rescue exited with 0 and stale files when the newest segment was missing

Status: fixed

**Found by** a model tester.

**How it showed.** With the log's newest segment deleted, `export --state` gave only its usual warning. A replica took such a log for whole too.

**Cause.** Each segment names the one before it, and nothing names the next. So the rest was a sound, shorter log.

**Fix.** The file `newest` holds the sequence number of the newest segment. It is written in the background once that segment's first frame is durable, and a log that ends before it is damaged.

| Weighed, and not built | Why not |
|---|---|
| A last frame in each segment that names the next | A new format, and a write more on the path of a commit |
| A list of all files, written before each is used | It leaves no gap. But 0.6.0 deletes spare files without mending the list, so going back and forth would damage all three logs |
| The number in the label | 0.6.0 reads no label that has more in it |

**Left.** If the replica crashes within a write's time of beginning a segment, and just that segment is deleted before it next starts, nothing shows.

**Tests.** `NewestSegment.*` in `tests/log`, and `test_a_rescue_without_the_newest_segment_fails` in `tests/cluster/test_last_words.py`.

**Cost.** One thread, and one write of 16 bytes for each segment, which no commit waits for.
