# After a restore, a listing skipped and repeated names
Status: fixed

**Found by** a model tester.

**How it showed.** An NFS client that went on from its last cookie after `init --image` missed a quarter of 2,000 names, and got another quarter twice.

**Cause.** A place in a directory is the name's hash under the volume's seed. An image kept the handles, and drew a new seed.

**Fix.** A copy keeps the seed. It is as secret in an image as the handles' key. A seed for names alone would have changed the volume's format.
An image that 0.5.0 wrote has lost the original's seed, so clients should mount again after it is restored.

**Test.** `test_an_image_keeps_places_in_listings_and_no_handle_in_a_snapshot` in `tests/cluster/test_file_handles.py`.

**Cost.** None.
