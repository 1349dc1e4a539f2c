# A reply of 530 to 984 bytes hung on a narrow path without ICMP

Status: fixed

**Found by** an independent model tester.

**How it showed.** The path dropped packets of over 576 bytes. Smaller and larger replies came, and these did not in
40 s.

**Cause.** The search for a black hole tried 1,024 bytes first, and only if the lost stretch was larger. A smaller one
never reached the step of 536.

**Fix.** It goes to the largest step below the lost stretch. Those replies now come in 0.7 s. There is still no step
below 536.

**Test.** `Sending.ASilentNarrowPathIsFoundByAReplyOfMiddlingSize`.

**Cost.** After an outage, such a connection uses segments of 536 bytes for 30 s.
