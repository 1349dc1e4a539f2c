# Encodings and upgrades

**Problem.** A replica's state is a memory image and a log that only one behaviour of the runtime can
replay. Yet files that users stored must outlive releases.

There is one encoding, `base/codec.h`, which takes a struct's members in order. A schema language
with optional fields would let two versions exchange messages, but that is not the hard part: two
runtimes that answer one system call differently cannot share a log, however well they parse it. So
versions are compared instead, and a mismatch is refused by name. It is never taken for damage or
divergence, which would have replicas rebuild each other.

Release 0.2.0 was the first test. It corrects answers of the runtime, so both the runtime version and
the link protocol changed, and the log's and the volume's formats did not. We weighed keeping the old
answers for a server that was started under 0.1.0. That would have kept connections through the
upgrade, and every corrected fault in the code for good. The upgrade is instead an export and a new
`init`, and connections end.

We ran the mistake as well as the steps, with Redis in the lab. The new programs, started on the old
state folders, refused with both version numbers. The old programs then opened the same folders with
every key in place, and their export started the new release. `tests/formats` keeps a state folder of
0.1.0.

From 0.2.0 on, [an upgrade](upgrade.md) needs no copy of the files.
