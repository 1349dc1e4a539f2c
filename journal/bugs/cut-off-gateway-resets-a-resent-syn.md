# A gateway that is cut off resets a resent SYN

Status: fixed

**Found by** the project's own earlier tests.

**How it showed.** A SYN got through one gateway, its answer was lost, and the resent SYN reached another that heard no
replica. It was refused, while a majority served. Under keepalived that gateway also kept its clients.

**Cause.** A gateway judged by its own links alone, and so took being cut off for a group without a majority.

**Fix.** It asks. Backups say in their grants whether their primary serves, and a gateway in trouble dials the other
gateways. While any of them knows of service it refuses nobody, and if another gateway is served it gives up its
clients. It also remembers the SYNs that it saw committed. It gives up by `/health`, and by marking its device dormant:
the released `keepalived.conf` tracks that device, so it reacts in milliseconds, and a dormant device still carries.

**What no gateway can know.** One that hears nobody sees exactly what the last machine of three sees, and promise 5 has
that one refuse. So the difference is left to the network. The gateway steps aside for 3 s, which moves the next hop if
anyone else hears the adverts. After that, the new `keepalived.conf` has it answer for the next hop without announcing
it, so a holder that announces itself keeps the clients. A SYN that reaches it even so is refused.

**Failed tries.**

- Comparing only when each gateway was last served kept a cut-off one unhealthy for ever once the group went down.
- Counting a majority as heard for 450 ms after its last grant made it give up at 0.7 s, just after the clients' second
  resend. They then waited 1.5 s.
- With one announcement a second, clients waited 1.8 s when the old holder's last announcement followed the new one's
  first. keepalived takes whole seconds there, but a repeat can be delayed by a fraction.

**Tests.** `tests/cluster/test_gateway_paths.py`; `test_a_machine_that_is_cut_off_keeps_no_clients` and
`test_the_last_machine_refuses` in `test_operations_recipes.py`, with both layouts; `tests/gateway/standing_test.cc`.

**Cost.** The main thread wakes every 50 ms. With the released layout, the last machine does not answer ARP for the
next hop during its 3 s.
