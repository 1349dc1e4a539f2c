# A folder's move cut a save in another folder, and kept no version

Status: fixed

**Found by** a model tester.

**How it showed.** A session had a file open in the moving folder, and was saving over a file in another. The move ended it at once and said nothing, and only a fragment was left.

**Cause.** Closing waited for, and rescued, the saves in the folder. But a move ends whole sessions.

**Fix.** The agent asks the runtime for the saves of each session that it will end, waits for them, and has those that remain rescued. The runtime does the same for a session that entered the closed folder. The command counts both.

**Test.** `test_sessions_that_a_move_ends_lose_nothing_in_other_folders` in `tests/cluster/test_folder_move_samba.py`.

**Cost.** Closing may wait its 5 s more often. A server of 0.7.0 gets this at its next `restart`. An opening that empties a file elsewhere, and is under way just as its session is told to end, is still cut as by any disconnection.
