# A stream loses its room when its document is closed

Status: fixed. 0.6.0 completed this save; now it is refused, as on Linux, and the old stream is rescued

**Found by** a model tester.

**How it showed.** A user who is over her quota saves a document through Samba, and then its named stream, both as long as before. The stream gets DISK_FULL, as it would on Linux, and the old one was gone.
Below the quota it takes a neighbour who uses the room in between.

**Cause.** Samba removes the streams, which are attributes, as it overwrites the document. Their room is now kept only while the file is open, and [old versions](../old-versions.md) held no attributes.

**Fix.** The value of a `user.*` attribute that is removed or shortened becomes the content of an old version of its own. A refusal rescues it with the file's other versions, as `PATH:ATTRIBUTE`.
It is counted, bounded, expired and closed to other users by the code that does so for content, and nothing new is stored in the volume.

**Options that lost,** on paper.

| Option | Why not |
|---|---|
| Keep the attributes' room as long as the file's old version | It is a loan again: up to 256 KiB of quota for each file, for an hour |
| Copy the attributes to the old version as the file is emptied | A server may remove them first, and a stream that is saved alone empties no file. Versions' attributes would also need counting |

**Two traps.** A file that had only lost an attribute now has a record of a save, so a refusal would have marked its whole content as the remains of one, which are not kept. Only an emptied file is marked.
Values are compared by bytes and not blocks, or the single byte that Samba leaves in an emptied stream would replace a short whole one.

**Two more cases.** A folder's attributes have old versions too, and an emptying that is itself refused rescues the streams that were removed just before it. `HasTheStreamsOfAFolderAndOfAFileWhoseEmptyingIsRefused` shows both, and neither was tried with Samba.

**Cost.** Each removal of an attribute writes its value once more, and it takes spare disk for an hour.

**Test.** `HasAStreamThatIsRefusedAfterItsDocumentWasClosed`, and `TakesNoFileForRemainsThatHadOnlyLostAnAttribute`, in `tests/process/rescue_test.cc`.
With Samba 4.17 and `smbclient`, a stream of 30,000 bytes was refused, rescued, put back with `setfattr` under `exec`, and read back whole.
