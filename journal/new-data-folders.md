# Who admits a new data folder?

The runtime refuses a folder that is new in `data` if the primary's host has files in it, or if it looks renamed. In 0.7.0 a primary whose starts keep failing hands over, so [the next host served the folder empty](bugs/refused-start-moved-to-another-host.md).

| Option | Verdict |
|---|---|
| Do not count a refusal as a failed start | A crash or a `switchover` would still move the start. And if the files are on a backup's host, nobody refuses at all. |
| Record the refusal in the volume | It misses the backup's host too, and reaches only groups that have the new runtime. |
| Have `restart` ask all three hosts | A server that exits is started with the new settings too, and no command is there. |
| **Each replica says what its host has, and the primary heeds all** | Chosen. It works under any runtime, and refuses before the server is stopped. |

A replica does not know which folders have files in the group, so it objects to a possible rename even if the old folder is empty there. The primary ignores an objection that it shares, and lets the runtime decide, which knows.
If only a backup objects, the operator needs one more restart with both folders.

A replica looks on its own thread, and only while `data` has a folder that the server lacks. A look on another thread could have lost the race with the `restart` that follows a reread.

A silent replica counts with its last word, so one dead machine does not keep a folder out. One that the primary has never heard does, since after a power loss it may be the one that refused.
