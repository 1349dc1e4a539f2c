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

## A test for a forgotten version

**Problem.** The fixes that followed 0.4.0 changed notes, link messages and the runtime's state under
0.4.0's numbers. Every test passed, since none ran 0.4.0, and a loaded Redis group of that release did
not open.

| Way | Covers | Verdict |
|---|---|---|
| The debug information's instances of `Writer::operator()` | Private types too, and any old binary | Looked at. The runtime has 130 of them, but they depend on what the optimiser keeps, carry type names, and do not say which format they are in |
| The text of each `fields` | Every class that has one | Misses plain structs, which most of the changes were in, and fails at a rename |
| **An archive that writes down types where a `Writer` writes values** | 34 named roots and all that they contain | Chosen |

A listing has no names, so renaming costs nothing, and only released versions have one, so an unreleased
layout changes freely. The listing of 0.4.0 was made by compiling the test against that release's headers.
Under 0.4.0's numbers, the held-back fixes fail it in eight layouts of three formats: the messages to
peers, gateways and replicas, the TCP actions, both notes, the process and the overlay.

It does not see two fields of one type change places, a field change its meaning, a class that is private
to a source file, or one that codes itself by hand, which is listed as `custom`. For stored layouts the
release's own state folders in `tests/formats` make up for that: `upgrade` leaves a folder of the same
versions as it is, and the group must then serve from it.
