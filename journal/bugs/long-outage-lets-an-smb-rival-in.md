# After an outage, Samba may not wait long enough for a lease's holder

Status: fixed in part

**Found by** the trials of [true dates](../true-dates.md#sambas-lease-breaks).

**How it showed.** One SMB client had cached writes, a second opened the file, and just then the group was down for over 35 s. Afterwards the second could read the file before the first one's writes arrived. 0.6.0 kept the order for 270 s.

**Cause.** smbd gives a holder 35 s by the time of day, and runs that timer before it reads any input. The time of day leapt over the outage.

**What failed.** Holding the time of day and making it up at 1% [made dates late for hours](samba-tells-an-open-files-late-time.md). We then [took it for a limit](../no-fix-verdicts.md#sambas-lease-break), since no clock is both true and within 35 s of its last reading.
But the date need not be true at once. Holding it for some seconds and then leaping would only hit another lease break.

**Fix.** For a server on port 445 the time of day stands in an outage of over 20 s, and runs five times as fast once clients are back. A holder has 7 s to answer.
An outage of over 21.5 minutes is still leapt over: Linux's TCP gives up after 15.5, and SMB clients send an echo every minute. All of this is the primary's doing, so it holds under the runtimes of 0.6.0 and 0.7.0 too.

**What the first version broke.** It also cut smbd's 6 s for TCP's acknowledgment to 1.2 s, so a model tester's loss of packets for 2 s ended a session. The date now stops hurrying while output that has timed out is being resent, for up to 6 s.

It also held the date through any outage, and so brought back [late stamps](samba-tells-an-open-files-late-time.md) after one of 10 s, which the gate caught. A hurry costs a holder as much as a leap does unless the outage is over 28 s, so a short one is leapt over again.

**What the leap broke.** A new primary did not know its predecessor's leaps, so two power losses of nearly 20 s used up the 35 s. So did two such outages 5 s apart under one primary, and a leap next to a hurry left a holder 3 s.
The test of runs of outages had been narrowed to one primary and no service, and so missed all three.
Now each replica follows in the log what the date has lately gained (`Haste`), and checkpoints keep that. A leap must fit into 20 s together with it, and a hurry waits for a quarter of the last leap.
That needs no new entry, so it holds under old runtimes too. One bucket that drains at the hurry's pace was not enough: it allows a whole leap just after a hurry.

**What is left.** The same tester gave a holder 110 MB to write out over 100 Mbit/s. That takes 10 s, and the rival was let in after 7. It can also happen to a break that begins while the date catches up.
No clock avoids this and is true within a quarter of the outage's length, since it must then average five times the speed. `hold_clock = true` avoids it, at the price of dates that are late for hours.
`TrueDates.AnSmbHolderHasSambasWholeTimeToAnswer` is the expected failure.

**Cost.** Samba's date, and its stamps on files, are late for a quarter of the outage's length. That now also follows a short outage that comes soon after another. After an outage of over five minutes, Kerberos refuses new log-ons until the date is within five minutes, which takes at most 225 s.

**Tests.** `TrueDates.AnSmbHolderHasSecondsToAnswerAndTheDateIsSoonTrue`, `AShortOutageLeavesAnSmbServersDateTrue`, `NoRunOfOutagesUsesUpAnSmbHoldersTime`, `TheDateWaitsForAnSmbHolderWhoseTcpHasBackedOff`, and `test_a_server_on_the_port_of_smb_sees_no_leap_and_soon_the_true_date`.
