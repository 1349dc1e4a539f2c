# How is Samba updated without ending its sessions?

**Problem.** A model tester who moved an office onto 0.6.0 ranked this second among the reasons to say "not yet". Samba has several security updates a year, and `restart` ended
every session: a rival took a held lock, and SQLite got an I/O error. So a group that survives crashes still dropped everyone on patch day.

## Which processes go?

| Option | Verdict |
|---|---|
| Signal only the listener, and start the command again, as systemd's `KillMode=process` does for sshd | No. Each smbd session watches a pipe from its parent, and ends when that closes. Read in Samba's source, and not tried |
| Start a second server beside the first, move the ports, and kill the old listener once its last session has ended | Built, and wrong: see below |
| **The same, but the old server stays until the next plain restart** | Chosen. It costs three idle processes for each update of Samba |

**What failed.** The new smbd starts no `notifyd`, because the old one holds that name, and all sessions share the old one. That is why change notices crossed between old and
new sessions in my first test, which I took for the work of inotify. When the old parent was killed its `notifyd` went too, and notices stopped for good, silently. A model tester found that within minutes, by checking
after the old sessions had gone. No rule from outside can tell which helpers a new server has come to rely on, so none is ended. That also removed code.

The price is that old code stays in memory, though no client reaches it, and `status` cannot stop saying so. It counts the old sessions apart.

## Who may use it?

Two copies of Redis would each have their own data, and one's would be lost. A flag that does that is a trap, so the runtime wants evidence. It notes whether a client was read by a process that was started for it, or by any other.
Only a server with the first and never the second may begin. At first it asked only whether the reader had accepted the client itself, which [admitted pools of workers](bugs/keep-sessions-ran-two-stores.md).
For a back end in the same start script, we considered leaving its loopback port taken, so that the second one fails. That does nothing for a Unix socket, which the second simply replaces, so both are refused. Looking at who holds connections at that moment was rejected: smbd's parent holds one whenever it forks, an idle Redis holds none,
and a Redis that is saving has a child which holds them all.

A server's own guard against a second copy still works. smbd and PostgreSQL both refuse while their pid file is there. We do not remove that file, since it is all that protects PostgreSQL's tables. Samba's recipe removes it in a line of its own.

## How do the ports move?

Listeners on one port already had ranks, for specific and wildcard addresses. The old ones get the lowest, and stop counting as a conflict. So the new server gets clients from its first `listen`, no client is
refused in between, and if it ends the old one has them again with no further step. After 2 s the old listeners are withdrawn for good, or a new sshd that reopens its port at a reload would hand clients to the old code.

The request is a built-in command, like `quota`. It runs once, in one entry, and the runtime sees the rest through by its own timer. So there is no new kind of entry, and a failover or the command's death changes nothing.
The price is that the settings stay as they were, since only a `Start` carries new ones.

## What was tried

| Old and new | Result |
|---|---|
| sshd 9.2, with a changed configuration | The session and a job that it had left running lasted, through a crash |
| Samba 4.17.12, Debian's u2 and u6, installed by apt under the running group | Byte locks and share modes held both ways. Linux's clients had write leases broken both ways, and read each other's cached bytes. All of that through two crashes |
| A new server that fails at once, fails after it has listened, or never listens | The old one kept its sessions and got new ones |
| Redis | Refused |

Debian's updates keep Samba's upstream version. Between upstream releases the private libraries' symbols are renamed, so an old session could fail to load a module for a share that it opens later. That was not tried, and the manual advises a plain restart there.

**Tests.** `succession_test.cc`, `test_keep_sessions.py` and `test_samba_update.py`.
