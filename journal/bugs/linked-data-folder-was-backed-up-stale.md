# A `data` folder that was a link into another was backed up as it was at `init`

Status: fixed

**Found by** two independent model testers. With `data = ["/home", "/srv/share"]` and the second a link to
`/home/share`, covers and exports showed `/home/share` as it was at `init`, with no error.

**Cause.** Overlap was tested on the names as written, so `init` imported the folder twice. The server
mounted one copy over the other, and views and exports knew nothing of that mount.

**Fix.** `init` and every start follow the links and refuse an overlap, as for plain names. Two groups'
folders on one host are compared in the same way.

A bare refusal would have lost data. Its advice is to list only the outer folder, and on a volume of an
earlier release that holds the stale copy. So the first start on such a volume exchanges the two, if the inner
one was the one served, before it refuses. On a newer volume both have files of their own, and the advice is
to remove the link: one host's link never changes the group's files.

`lab up` hid the refusal behind "group1 has no primary". It now passes on what `init` said.

**Tests.** `test_data_folders.py::test_folders_that_overlap_through_a_link_are_refused`, and
`test_an_upgrade_keeps_the_served_copy_of_a_linked_folder` there.

**Cost.** A group that had such an overlap must take the inner folder out of `data` after its upgrade.
