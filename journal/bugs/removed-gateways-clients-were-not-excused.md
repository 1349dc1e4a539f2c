# An outage reset the quiet clients of a gateway that had been removed

Status: fixed

**Found by** an independent model tester, who set out to break the fix for time in outages.

**How it showed.** A quiet client had last spoken through a gateway that was then removed. In a later outage the server's user timeout ran out, its output was dropped, and it was reset.

**Cause.** Outages were added up for each gateway in the file. A connection keeps its route until the client sends again, so this one was in no sum.

**Fix.** One sum holds the time in which nothing could pass anywhere, and applies to every connection.

**Test.** `test_an_outage_does_not_count_against_the_client_of_a_removed_gateway` in `tests/cluster/test_outages.py`.

**Cost.** None.
