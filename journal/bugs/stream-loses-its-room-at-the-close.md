# A stream loses its room when its document is closed

Status: open. 0.6.0 completed this save

**Found by** a model tester.

**How it shows.** A user who is over her quota saves a document through Samba, and then its named stream, both as long as before. The stream gets DISK_FULL, as it would on Linux, and the old one is gone.
Below the quota it takes a neighbour who uses the room in between.

**Cause.** Samba removes the streams, which are attributes, as it overwrites the document. Their room is now kept only while the file is open, and [old versions](../old-versions.md) hold no attributes.

**Not tried.** The attributes' room could last as long as the file's old version does, at the price of up to 256 KiB of quota for an hour. Or the old version could take a copy of them,
but Samba may remove them before it empties the file.

**Test.** `AStreamKeepsItsRoomAfterItsDocumentIsClosed` in `tests/process/saving_test.cc`, which is expected to fail.
