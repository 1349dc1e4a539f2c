# Restoring an image lifted every quota

Status: fixed

**Found by** a model reader, who set the manual's pages side by side: an image "loses nothing", but "backups hold no limits".

**How it showed.** After `init --image`, any user could fill the volume until the operator had set each limit again, from a list that no backup held.

**Cause.** An image is a new volume that the files are copied into, and the limits are in the volume's header.

**Fix.** The copy takes the limits too, after the files, which may exceed them. Usage is counted in the background, as after `quota set`.

Snapshots stay out. A copy shares no blocks, so each would cost a whole share. `export --snapshot` saves one.

**Test.** `Image.QuotasOutlastARestoreEvenIfTheyAreExceeded`.

**Cost.** None. The format is the same.
