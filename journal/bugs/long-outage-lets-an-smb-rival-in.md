# After an outage of over 35 s amid a lease break, Samba did not wait for the holder

Status: fixed

**Found by** the trials of [true dates](../true-dates.md#sambas-lease-breaks).

**How it showed.** One SMB client had cached writes, a second opened the file, and just then the group was down for over 35 s. Afterwards the second could read the file before the first one's writes arrived. 0.6.0 kept the order for 270 s.

**Cause.** smbd gives a holder 35 s by the time of day, and runs that timer before it reads any input. The time of day leapt over the outage.

**What failed.** Holding the time of day and making it up at 1% [made dates late for hours](samba-tells-an-open-files-late-time.md). We then [took it for a limit](../no-fix-verdicts.md#sambas-lease-break), since no clock is both true and within 35 s of its last reading.
But the date need not be true at once. Holding it for some seconds and then leaping would only hit another lease break.

**Fix.** For a server on port 445 the time of day stands in an outage, and runs five times as fast once clients are back. A holder has 7 s to answer, and its TCP 1.2 s to acknowledge.
An outage of over 21.5 minutes is still leapt over: Linux's TCP gives up after 15.5, and SMB clients send an echo every minute. All of this is the primary's doing, so it holds under the runtimes of 0.6.0 and 0.7.0 too.

**Cost.** Samba's date is late for a quarter of the outage's length. After an outage of over five minutes, Kerberos refuses new log-ons until the date is within five minutes, which takes at most 225 s.

**Tests.** `TrueDates.AnSmbHolderHasSecondsToAnswerAndTheDateIsSoonTrue`, `NoRunOfOutagesShowsAnSmbServerALeap`, `TheDateWaitsForAnSmbHolderWhoseTcpHasBackedOff`, and `test_a_server_on_the_port_of_smb_sees_no_leap_and_soon_the_true_date`.
