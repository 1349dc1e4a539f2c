# Three seconds of read errors at a start unformed the group

Status: fixed

**Found by** an independent model tester, with a disk that fails reads for a while and changes no byte.

**How it showed.** All three replicas started while reads failed. Afterwards all three were "empty",
`status` advised `init`, and neither a restart nor `trust` helped. Every byte was still in `log/damaged`.

**Cause.** One failed read was a verdict. The log was moved away, a new one was made from what had been
read, which was nothing, and the old files were never opened again. An unreadable manifest was likewise
read only once.

**Fix.** Damage is now a present opinion, not a verdict.

- At each start, every log that was set aside is surveyed again beside the current one, and `merge` in
  `log/disk/salvage.cc` takes the log that ends latest, with the latest promise. That is safe because a
  replica neither votes nor counts while its promise is incomplete.
- While the log stands still, a thread surveys them again, and has the log reopened if they give more.
- The new log is made in `log/next` and read back before anything is moved. A disk that cannot do that is
  failing, and the start fails with that message.
- A replica without a checkpoint tries its own manifest again, along with its attempts to mend.

**Ways not taken.**

| Idea | Why not |
|---|---|
| Retry each read for some seconds | Any limit is wrong for a longer outage, and every truly bad sector pays it |
| Only treat a disk that reads nothing as failing | A cached label beside one unreadable segment would still lose the tail for good |
| Move the old folder back by a rename | The replica may have promised a later epoch meanwhile, and that must not be taken back |
| Hard links to the sound segments, to save the copy | Segments are reused, which would overwrite the kept log |

A first draft copied through a `SegmentLog` on the damaged folder, as the old code had. That object
recycles segments that it thinks are trimmed, so the copy now reads through `locate` alone.

**Tests.** `SetAside.*` in `tests/log/set_aside_test.cc`. In `tests/cluster/test_recovery_last_copy.py`,
`test_logs_that_read_wrongly_at_a_start_are_taken_up_again` and
`test_manifests_that_read_wrongly_at_a_start_are_read_again`; both fail on 0.3.0.

**Cost.** A salvage reads its copy once more. Until the replica has caught up, each start also reads the
kept logs, and a stalled replica spends up to a fifth of its time on them. No format changed.
