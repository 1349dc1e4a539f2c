# The configured user's groups beyond the first 1,024 were dropped
Status: fixed

**Found by** a model tester, by reading.

**How it showed.** The server lacked them in silence, and so also escaped an access list that denied one of them.

**Cause.** `resolve_user` had room for no more.

**Fix.** It has room for as many as Linux allows.

**Test.** `test_the_server_has_all_its_users_groups` in `tests/cluster/test_tool_rights.py`.

**Cost.** None.
