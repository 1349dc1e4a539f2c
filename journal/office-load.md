# An office, over SMB and NFS

## The problem

Every figure came from 9P, which nobody hosts. Samba's benchmark drove impacket from one Python thread, one request at a
time, so it could not offer 6,000 requests a second, and it saw only the pause of whichever client had the turn.

## Options

| Option | Verdict |
|---|---|
| libsmbclient | Its calls block, so 3,125 sessions would need as many threads. It offers no leases or byte-range locks. Not tried |
| libnfs | Debian's speaks only NFSv4.0, and in our test it could not encode a write of much over 3,000 bytes |
| impacket, in many processes | Its lock request cannot be encoded, and Python's own delays would count as pauses. It stays in the tests, as a client that we did not write |
| **Two more protocols in our generator** | About 1,100 lines. They share its pacing, its definition of a pause and its model |

The roles and their checks were 9P's. They now call a `Session`, which judges each reply, over a `Dialect`, which only
encodes. So an uploader is written once. 9P's requests are the same as before, so its figures still compare.

SMB is 3.0.2, whose signature is CMAC. 3.1.1 adds a hash of the negotiation, and lets new clients sign with the
cheaper GMAC. So our signed figure is the worse case.

## The mix

Of 20,000 requests from 800 sessions on a bare Samba:

| Request | Share, % |
|---|--:|
| Attributes | 29.6 |
| Open; close | 19.4 each |
| Read; write | 13.8; 8.2 |
| Lock or unlock | 5.6 |
| Listing | 2.4 |
| Rename or delete | 0.9 |
| Giving up a lease | 0.7 |

A lease is broken only when a second client opens a file, so shared documents lose theirs at the start. To keep breaks
coming, an author keeps a memo open after saving it, and colleagues read it. Each break is a message between two smbd
processes, which the earlier trial's load did not have.

## What is not checked

- SMB's times. Samba moves a file's time seconds after a write, and again at the close, so no one answer is right.
- Read leases. Their breaks are not awaited, so a client cannot tell a late one from a missing one.
- NFS delegations, which Ganesha's VFS back end does not offer by default.

Locks lie beyond the end of the file, as office programs place them. SMB's locks are mandatory, and would otherwise fail others' reads.

## CTDB

`bench/ctdb` runs the same clients on three CTDB nodes, and then unplugs and kills the one that has the address.
With 300 sessions, on a busy machine:

| | Until a new client can upload | Sessions that survive |
|---|--:|--:|
| Debian's settings | 27.8 s | 0 of 300 |
| `KeepaliveInterval=1`, `KeepaliveLimit=2` | 3.1 s | 0 of 300 |

An earlier trial had 34 and 6.7 s. Our probe gives up on each try after a second, so it does not wait out a
backed-off SYN, which may be the difference. The three nodes share one folder, so CTDB replicates nothing here.
