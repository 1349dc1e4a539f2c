# Upgrading in place

**Problem.** A state folder of 0.2.0 has acknowledged writes that exist only as log entries, and a
server whose memory only 0.2.0's runtime can restore. Until now the way across was an export and a
new `init`: two copies of every file, and impossible after a power loss once the old programs were
gone. The log, the links and the runtime's channel are about to be rewritten, so whatever opens
0.2.0's folders must not need their code.

## Options

| Way | Needs of the old release | Why not |
|---|---|---|
| Keep the last checkpoint | The volume's format | Loses acknowledged writes: two of the three rounds of writes in the fixtures. |
| Replay each log under the old runtime, from new code | The log's format, entries, claims and the channel, kept for good | Each replica would also have to decide which log is the group's, which is the election over again. The fixture's three logs end at different entries. |
| Run the old replicas, and ask them over the administration link | The links' handshake and framing | It ties the next link protocol to this one. Its one extra request, which resets connections, works only while there is no leader. |
| **Run the old replicas, and drive them by the old command line** | Five documented commands, `status --json`, and the volume's format | Chosen. |

Only the last was built. It brings elections, the restart rule, catching up, repair and the check of
digests along for nothing. An empty folder, a damaged checkpoint and a replica beyond the log's reach
all worked the first time that they were tried. With 512 MiB of files under diod, 19 of the store's
132,996 blocks changed, and no replica copied anything when it started.

Three things are coaxed out of the old commands:

- **No clients.** The derived configuration renames the group, so gateways and any replica that still
  runs in the ordinary way are refused. Such a replica could otherwise have led the other two, and
  acknowledged writes after their last checkpoint.
- **A stop with no kill and no new start.** `reload --signal` has no timer, unlike `restart`. The
  configuration names a program that does not exist, so a server that has ended stays so, and its
  files no longer change. Hence the three last checkpoints need not be at the same entry.
- **A checkpoint.** `export` begins by asking for one, and is given no time to go on.

## The barrier

After a stop, 0.2.0 needs all three replicas before any counts. So no folder may leave the old
release while another could still need it. Each goes through three states:

1. **Old.** Its old replica runs, until it has seen all three checkpoints with the server ended.
2. **Prepared.** It records a fingerprint of its log and manifest, and proposes an id for the new
   group. It answers `status` at its replica's address. If it sees a peer's old replica that does not
   count, that peer has begun again, and it goes back to the first state too.
3. **Upgraded,** once all three are prepared at the same time, or any is upgraded.

A replica that misses the moment in step 1 may take a prepared peer's word for it, if it counts
itself. It cannot count without having heard from that peer's old replica, so the word is not from an
earlier attempt. For the same reason no attempt can get anywhere while one folder stays prepared.

The id is half a hash of the old group's id, and half a hash of the files. So it carries the whole
decision, and a running new replica, whose `status` shows it, is as good a witness as an upgrade. A
folder whose files differ from the other two's keeps its blocks as the base of a transfer. Digests
should make that impossible, and we have seen it only by mixing folders from two runs.

We first meant to fence a prepared folder against 0.2.0, which would have needed a command to undo
it. The fingerprint does the same with none: an operator who goes back just starts the old programs,
and the next upgrade sees that the folder has changed.

All three get the log that `init` gives the first. They then vouch for each other as after any power
loss, without `trust`.

## What the old runtime cannot be made to do

It signals only the server's first process, and kills the others when that one ends. We found no way
round this short of editing its saved state or its memory. A shell that has not used `exec` dies of
SIGTERM, and takes an unsaved Redis with it, so `upgrade` refuses a script with several processes
until it is given `--kill`. It cannot tell whether the script would have passed the signal on. Another
kind of wrapper is reported only afterwards.

Nor can it reset connections without killing the server. PostgreSQL with an open session waited for
it after SIGTERM until `stop_timeout`. With `--signal INT` it ended in a second, and started without
recovery.

## Wrong guesses

- We expected one empty folder to need `trust`. It does not: the empty replica takes its floor from
  the other two, and then vouches for them.
- Dropping the runtime's state looked harmless, since a start resets nearly all of it. But it also
  says which scratch folders lie over the host's. Without it, the host's files in any folder below
  `/run` or `/tmp` that the server had visited would have vanished. A start now rebuilds it.
- The old `restart` seemed to ignore us. It prefers `UNDERSTUDY_CONFIG` to `--config`, as
  `switchover` did, and so could act on another cluster. That is fixed in this release.

## The fixtures

`tests/formats/make_states.py` made them with 0.2.0. A volume caches the server's program, so the
server is ours and uses no library. A checkpoint records the processor's features, so one replica was
made to see only those of x86-64-v3. Each archive is about 310 KB.

## From 0.4.0

That release's command line is 0.3.0's in all that an upgrade uses, and its volume's format is the same. Its logs, notes and
runtime state are read only by its own programs. Four things differed:

- **It records its group's name in the folder,** and refuses the renamed group that kept the old replicas apart. Deleting
  that file for the while would spoil going back after an interruption. A derived key would need no change to the folder, but
  the old replica hides only its own key file from the server. So the group keeps its name, and the replicas take others:
  a link names its receiver too. This serves all three releases, and 0.4.0 now refuses another group's folder for us.
- **It has both stamps.** One write, of `version`, shuts it out, and `formats` goes on saying whose the folder is. With both
  stamps damaged the two releases' folders would look alike, so this one adds an empty file whose name tells.
- **It does not repeat a stop's signal** until that stop's time is over, which an upgrade sets to an hour. We had not
  foreseen that; the test of a refused stop found it. A stop with SIGCONT in between makes the signal new.
- **Its forced restart refuses to drop acknowledged writes** unless their first entry is named, so `upgrade` has that option too.

A folder that 0.4.0's own upgrade had only prepared is simply of the release before. One that it left between two stamps is
refused, with what to run. If it changed some folders over and not the others, the old replicas could never link up, so
`upgrade` compares their releases and names the odd one.
