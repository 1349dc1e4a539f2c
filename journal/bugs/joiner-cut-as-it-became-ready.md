# A joiner cut a checkpoint just as it became ready

Status: fixed

**Found by** a model tester, with 3,125 Samba sessions.

**How it showed.** In all five rejoins that lasted over 60 s, `status` said "protected" within 50 ms of the joiner's cut. In four, it then fell 0.9 to 1.5 s behind.

**Cause.** A backup cuts by itself if the primary gives it no turn for 40 s or more. That time ran while it replayed, when it gets no turns, and only its lag held the cut back.

**Fix.** The time begins when it last lagged. The primary then gives it a turn as usual.

**Test.** `CheckpointerTest.ABackupDoesNotCutJustAsItBecomesReady`.

**Cost.** A backup that keeps falling behind, and gets no turn, cuts only when its log needs the room.
