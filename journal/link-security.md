# Who may talk to a node

**Problem.** A checkpoint is executable code, and a log entry can start any program. So whoever can
speak a link's protocol owns the replicas.

Every link is TLS 1.3 with one shared key, and there is no plain mode. Certificates would tell nodes
apart, but a stolen replica's certificate could send checkpoints just the same, and operators would
need an authority. We did not build them. The key file may hold two keys, so that it can be changed
without ending a connection.

Encryption is not free: at the hot load, encrypting and sending took about 45% of the primary's
thread, until [large batches moved to writer threads](gateway-transport.md), and later
[to lanes](lanes.md), with a session for each direction.

## What we got wrong

- We assumed that OpenSSL renews its traffic keys. It does not, and a busy link passes AES-GCM's limit
  on records. Links now ask for new keys (32a3260).
- We hid the key file from the server by its path. A copy under another name, on the host or in a
  `data` folder, gave it away all the same. Files are now [checked by content](host-files.md).

Neither service runs as root. A replica may read any file, because the server's own user decides what
it gets, and drops that right before it starts the runtime. The runtime shares the server's address
space, so none of this holds back a server that an attacker controls.
