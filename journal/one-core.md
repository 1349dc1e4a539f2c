# Making the one core count

**Problem.** [A server keeps one core](several-cores.md), and with 3,125 Samba sessions everything waits for it: logons, crowds, and a copy that catches up.

## A logon

These are from `perf`, with 1,200 to 1,400 sessions on four cores of a busy Intel virtual machine.

| ms a logon | Before | With first faults on another core |
|---|--:|--:|
| smbd's own code, and the runtime's | 6.9 | 6.6 |
| Page faults on the server's core | 2.3 | 0.7 |
| Mappings, switches and other calls there | 1.6 | 1.5 |
| On other cores: Linux's fork | 4.7 | 4.2 |
| On other cores: finding the pages, and taking the faults | | 2.7 |
