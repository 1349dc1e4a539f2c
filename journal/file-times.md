# File times beyond 2262, with no rewrite

**Problem.** Times were nanoseconds in 64 bits. The volume clamped them at the year 2262, the import
at 2255, and host files at 2106. Linux's calls take 64 bits of seconds, and Windows clients do set the
year 9999. A volume may have millions of inodes, and must open in place.

| Option | Cost |
|---|---|
| Seconds and nanoseconds in a new record | Every inode is rewritten, and every block of the table sent to the peers; or each record needs a tag, and both forms are read for ever |
| A hidden extended attribute for far times | A block for each such file, and a second read in `stat` |
| Keep the 64 bits, and add how often they wrapped | Chosen. At most 5 bytes for each time |

A record is at most 99 of its 128 bytes, and the rest was zeros. Zero is the era of every time that
could be stored before, so old records are valid new ones, byte for byte, and there is one reader.
With all four eras at their largest a record takes 119 bytes.

Release 0.2.0 ignores the padding, and would show a wrapped time. So the manifest's version rose to 2,
which that release refuses by name. The state folder's own version would not have done: `export
--state --checkpoint-only` reads the volume alone.

In memory a time is seconds and nanoseconds. One 128-bit count would have been simpler, but each
`stat` would then divide it three times, by a library call.
