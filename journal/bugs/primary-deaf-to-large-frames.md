# A primary whose machine dropped large incoming frames never yielded

Status: fixed

**Found by** an independent model tester.

**How it showed.** The primary's machine dropped arriving packets of over 1,400 bytes. After one request of 5,000 bytes
nobody was answered, under "protected".

**Cause.** The gateway's data link fell silent, was dialled again with small packets, and stuck on the same batch.
Reports kept coming on the control link, so the gateway counted as reached.

**Fix.** The same as for [any bad link to a gateway](bad-link-to-a-gateway-pauses-clients.md): the gateway reports that
its link is choked, a backup's path wins the race, and the primary hands over.

**Test.** `test_a_primary_that_receives_no_large_frame_hands_over` in `tests/cluster/test_gateway_paths.py`.

**Cost.** None of its own.
