# A shortened file kept its quota over NFS

Status: fixed

**Found by** a model tester.

**How it showed.** A minute after a client had saved one byte over 3 MiB and closed the file, its folder still gave NFS4ERR_DQUOT.

**Cause.** The room was kept until the last descriptor was closed, and Ganesha keeps its own.

**Fix.** For a server that opens files by handle, the room goes after 40 s without a change, if the old version is kept.

**Test.** `StandsInForTheRoomOfAnNfsServersFileThatRests` in `tests/process/rescue_test.cc`.

**Cost.** An NFS save that pauses for longer competes for room, and is rescued if it loses. A file whose version could not be kept still keeps its room until Ganesha closes it.
