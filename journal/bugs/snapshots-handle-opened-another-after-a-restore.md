# After a restore, a snapshot's handle opened another version
Status: fixed

**Found by** a model tester.

**How it showed.** After `init --image` and one new snapshot, the handle of Monday's version read Friday's.

**Cause.** The seal told snapshots apart by their numbers. An image keeps the key, but the numbers begin again. `trust` takes them back too.

**Fix.** The seal has the snapshot's time too. Snapshots that 0.5.0 made keep their handles: an attribute of the root says from which number on the time counts, and a restore sets that to zero.
Carrying the next number in the image would have missed the snapshots that came after it.

**Test.** `test_an_image_keeps_places_in_listings_and_no_handle_in_a_snapshot` in `tests/cluster/test_file_handles.py`.

**Cost.** Each `name_to_handle_at` reads the root's attributes once more.
