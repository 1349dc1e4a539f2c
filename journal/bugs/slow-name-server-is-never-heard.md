# A slow name server is never heard, and a dead one fails lookups at the live one

Status: open

**Found by** a model tester. An answer that takes over 2 s gives ECONNREFUSED. With the first of two name servers silent, `timeout:1` and 20 lookups a second, 221 of 240 failed.

**Cause.** `exchange_dns` blocks one of 16 threads for a fixed 2 s. Questions for the live server wait behind those.

**To try.** Ask without blocking, for as long as the server's socket is open.

**Test.** `test_known_wrong_answers.py::test_a_name_server_has_as_long_as_the_resolver_gives_it`, an expected failure.
