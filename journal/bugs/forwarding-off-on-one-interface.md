# Nobody was served, and `status` and `doctor` were content

Status: fixed

**Found by** an independent model tester.

**How it showed.** With `net.ipv4.conf.eth0.forwarding=0` on the only gateway, no client got through. Both tools exited with 0.

**Cause.** We read `ip_forward`, once. Linux goes by the setting of the interface that a packet comes in on, which for replies is
our own device. So `doctor` also failed a host that forwarded from just the right interface.

**Fix.** The gateway reads every interface's setting each second, and keeps its own devices' on.

| Interfaces that forward | `doctor` | `status` | `/health` |
|---|---|---|---|
| Some | Warns, and names the others | Names them | Passes |
| None, in spite of `ip_forward` | Fails | Degraded, or down if no other gateway can serve | Fails, so clients move |
| None, and `ip_forward` is off | Fails, as before | Says so | Passes: a gateway on a client's machine needs none |

**Options that lost,** both on paper. Turning the host's interfaces on ourselves would undo an operator's hardening. The kernel's count of
packets that it would not forward could show that clients are being shut out of one interface among several, but it also counts other
networks' broadcasts, so a sound gateway would give up.

**What remains.** Where some interface forwards, but not the clients', the tools name it and still exit with 0. A bridge's ports count as such interfaces.

**Tests.** `tests/cluster/test_forwarding.py`, both of which fail on the old programs, and
`GatewayStanding.OneThatShutsClientsOutGivesUpAndIsNoRefuge`.

**Cost.** One list of the interfaces a second, and one small file for each, on a thread that touches no packet.
