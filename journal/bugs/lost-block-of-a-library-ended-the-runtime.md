# A lost block of a mapped library ended the runtime

Status: fixed

**Found by** the author of [lost blocks](../lost-blocks.md), who left it open. Losing 81 blocks of a running Python's volume in turn, each followed by calls, a restore and a new
start, found the last two causes.

**How it showed.** The runtime failed where Linux would have sent one process SIGBUS. Then no replica could restore the checkpoint, even if the server never used that page.

| Cause | Fix |
|---|---|
| A mapping of a host file never asked about losses | It does. The file is also forgotten, so that the next `open` fetches it from the host again |
| A restore copies each library of up to 4 MiB whole | With a bad block it is paged instead |
| A restore read the file's page beneath each private copy, and the headers of code | It uses zeros for those that are bad |
| A restored copy could not follow a primary that still had the page in memory | The scrub tells the runtime what no peer has lent. That writes it again from its whole copy, or from its cached metadata |
| Stores to a mapped file set the time in a lost inode | The time is left alone |
| A restore read the root's attributes, only to report them | It does without |
| A first `exec` that met a lost folder left a process with no memory | The process ends, as for any other error |

Mending from the host's own file lost: the volume does not know the path, and a package may have replaced it. I first sent the scrub's list with the next cut, but an idle group makes none.

**Test.** `tests/process/lost_mappings_test.cc`, and `test_a_library_is_mended_from_the_running_server`.

**Cost.** None while nothing is damaged. A library's block that is bad on one replica alone is now found when it is touched or scrubbed, and not by the restore.
