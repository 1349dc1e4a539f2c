# A former primary was sent its own log again

Status: fixed

**Found by** a trace of rejoins under the hot load.

**How it showed.** A crashed primary stored no new entry for over 4 s after its return, until a copied checkpoint replaced its log.

**Cause.** A busy primary usually dies with a few entries that no backup has. It cannot tell how many, and after a restart knows of no
commit beyond its checkpoint. So it offered to go back that far, and was sent up to 2 GB that it had, at the [laggard's pace](../catch-up-pace.md).

**Fix.** The leader first tries the last entry that it has of the peer's last epoch. Storing the commit index would have done nearly as well, but changes a format.

**Test.** `Rejoin.AFormerLeaderIsSentNothingThatItHas` in `tests/log`: 1,194 entries were sent where 177 were lacking.

**Cost.** At worst one more round trip.
