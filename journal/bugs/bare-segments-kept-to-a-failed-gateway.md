# Connections that waited for a segment without data hung behind a failed gateway

Status: fixed

**Found by** model testers, in four forms. Each needs one gateway that seems well but no longer reaches its clients, beside one that does.

| Who waited | For what | How long |
|---|---|---|
| A client whose last ACK was lost, of a server that speaks first | A repeated SYN-ACK | For good |
| A peer that we dialled, and that speaks first | Our last ACK | For good |
| An upload at a shut window; an idle client with keepalives | The answer to its probe, or the reopened window | For good, or 12 s if it had moved; the idle one got ETIMEDOUT |
| A client that came back from its fixed port | The challenge to its SYN | Over 25 s |

**Cause.** Only a retransmission timer, or a client that repeated data, began a search for another way. Earlier fixes had each added one symptom.

**Fix.** One rule: a segment without data that a client may be waiting for also goes through other gateways. Such a copy is harmless, and needs no
state. The search that can move a connection's output stays for data. The last keepalive, and the reset of a client that is given up, go the other ways too.

**Options that lost,** on paper. Logging a second route for each connection needs a new runtime, so a running server would lack the fix until its restart.
Beginning a detour for an unused window moves the output of a client that merely had nothing more to send. Copying only the answer to a probe "that comes again"
fails because an answered keepalive comes again too.

**Two more forms,** found by a model tester of the fix. After an earlier stall, the copied answer to a keepalive was the stall's probe, which Linux does not count. A client's probe now ends that wait.
And a stray segment's reset kept to the mute gateway. It now also takes one other, in turn.

**What is left.** The reset of a connection that the server aborts goes one way, once. A takeover forgets a detour, which is then found again.

**Tests.** Those in `tests/tcp/paths_test.cc`, and `Outbound.ARepeatedSynAckIsAlsoAnsweredThroughOtherGateways`.

**Cost.** Up to four more bare packets for each keepalive or window probe of a client. Under a SYN flood, SYN-ACKs are not copied.
