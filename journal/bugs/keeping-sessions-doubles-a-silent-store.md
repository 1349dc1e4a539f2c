# `restart --keep-sessions` doubles a store that never answers its sessions

Status: open

**Found by** a model, while fixing [the store behind a pipe](keeping-sessions-doubles-a-store-behind-a-pipe.md).

**How it shows.** Sessions send their changes to one helper, which keeps a total in memory and saves it. The command succeeds, and two helpers then save over each other. So do helpers that answer by datagrams.

**Cause.** A logger makes the same calls as the first kind, and smbd's `notifyd` as the second. Refusing them would refuse Samba, for which the command exists.

**A fix to try.** Refuse all but known servers unless the operator vouches for it.

**Test.** `test_old_and_new_sessions_have_one_store_that_never_answers`, an expected failure.
