# The stored runtime program took the server's room

Status: fixed

**Found by** two cluster tests, before any release.

**How it showed.** With a `volume_limit` of a few MiB, removing the only file gave no room back.

**Cause.** The group's runtime program lies in the files' store, and its blocks counted as the server's. Such a volume was full from the start.

**Fix.** They are on the runtime's own account, as the host's files are.

**Test.** `test_a_full_volume_still_lets_the_server_load_libraries` and `test_a_store_into_a_hole_needs_room_only_for_its_page`.

**Cost.** None.
