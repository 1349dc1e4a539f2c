# An upgrade undid the server's removals and renames of the host's names

Status: fixed

**Found by** a review, and then reproduced.

**How it showed.** The server had removed one of the host's files under `/var/tmp`, and renamed another and a folder. After
`upgrade` all three old names were back, and the renamed folder had lost the host's files.

**Cause.** Releases up to 0.4.0 keep that in the runtime's state, which an upgrade drops. This one keeps it in the volume.

**Fix.** `upgrade` reads the one table that it needs from the old checkpoint, and records it in the volume in the commit that
changes the folder over. The table is part of what the three compare. It is found by its form: rows in ascending
order, with absolute paths, one of them `/dev/shm`. Should two stretches have that form, neither is used, and `upgrade` warns.

**Options that lost.** Decoding what precedes the table was built first, and worked for 0.4.0, where that is only the cache of
host files. We had wrongly taken the older releases to be alike, but there it is nearly all of the runtime's state.
Listing the server's view through the old `exec`: 0.2.0 has none, and a listing does not say where a
folder came from. Keeping the sentence in the manual that warned of it: a file that a server has consumed would be read twice.

**Test.** `test_the_hosts_names_in_scratch_stay_removed_and_renamed` in `tests/cluster/test_upgrade_unsaved.py`, for each release.

**Cost.** 80 lines that know an old layout. What an earlier release's own upgrade or image has dropped stays dropped.
