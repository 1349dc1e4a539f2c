# After an outage of over 35 s amid a lease break, Samba does not wait for the holder

Status: a limit. A model tester [agreed that no fix exists](../no-fix-verdicts.md#sambas-lease-break)

**Found by** the trials of [true dates](../true-dates.md#sambas-lease-breaks).

**How it shows.** One SMB client has cached writes, a second opens the file, and just then the group is down for over 35 s. Afterwards the second may read the file before the first one's writes arrive.
No session ends, and the writes are stored. Bare Samba ends the holder's session after a cut of 6 s. 0.6.0 kept the order for 270 s, at the price of late dates.

**Cause.** smbd gives a holder 35 s by the time of day, and runs that timer before it reads any input.

**What failed.** Holding the time of day for every server [made its dates late](samba-tells-an-open-files-late-time.md). `hold_clock = true` still does both.
The holder's writes need the server's answers, so waiting for them before the server runs cannot help.

**What the product does.** The runtime notes each leap of the time of day by 2 s or more while it has clients, and `status` shows that note. A server that still runs under the runtime of 0.6.0 has no such note.

**Test.** `TrueDates.ATimerOfTheTimeOfDayOutlastsAMinute`, an expected failure.
