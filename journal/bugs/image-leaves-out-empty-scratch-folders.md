# An export left out empty scratch folders, and what the server had done to the host's

Status: fixed

**Found by** an independent model tester, in the new export of scratch files. The second half was a lead from a review.

**How it showed.** A restored server found `/tmp/spool/index`, but not the empty `/tmp/spool/incoming`. The export
exited with 0. Host files that it had removed were back, and a host folder that it had renamed was empty.

**Cause.** The export listed only files and links, since it could not tell the server's folders from those that
mirror the host's. Only the runtime's memory knew that, and which names were removed.

**Fix.** A mirror has a hidden attribute with the host's path, its permissions and the removed names (`volume/scratch.h`).
An export takes every other folder, and any mirror that was moved or changed. The first start after a restore or an
upgrade reads the records back. Exporting all folders was rejected without a try: most are root's, so an ordinary
user's export would fail.

**Left.** Releases before 0.4.0 wrote no such records, so an upgrade from them still shows the host's scratch files
where the host has them. None of the server's own files is affected.

**Tests.** `test_an_export_keeps_the_servers_empty_scratch_folders` and
`test_an_image_keeps_what_the_server_did_to_the_hosts_scratch_files` in `tests/cluster/test_data_folders.py`.

**Cost.** A block of the volume for each host folder that the server visits in scratch or `logs`.
