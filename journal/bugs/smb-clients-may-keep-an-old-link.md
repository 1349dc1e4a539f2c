# An SMB client that follows the specification gets errors for ten minutes after a move

Status: open

**Found by** a model, in reading the protocol's specification. No Windows client was at hand.

**How it shows.** A client keeps a link for 600 s. After a move it goes to the folder's old group, which answers that the folder is elsewhere.
MS-DFSC 3.1.5.1 has a client fail a request that a link's *target* answers so. smbclient follows the second link. A link in a domain's own root stays wrong until it is edited.

**Cause.** Samba marks each link as a final target, and its lifetime is a constant in Samba's source.

**Why it is left.** No setting changes either. Turning the links ten minutes before the switch would send clients to a group that lacks the folder, which is the same fault.
The old group would have to serve the folder on the new one's behalf, or Samba would need a module of ours. The manual now says to edit a domain's link.

**Test.** `test_a_link_that_a_client_may_keep_leads_to_the_folder` in `tests/cluster/test_folder_move_samba.py`, an expected failure.
