# A name of the server's could steer the operator's terminal
Status: fixed

**Found by** a model tester, by reading.

**How it showed.** U+009B in a file's or thread's name reached messages unchanged. Some terminals take it for the start of an escape sequence.

**Cause.** `printable` knew only ASCII's controls.

**Fix.** It escapes U+0080 to U+009F too. Backslashes stay, since a text may pass it twice.

**Test.** `Printable.EscapesEveryControlAndNoLetter` in `tests/base`.

**Cost.** None.
