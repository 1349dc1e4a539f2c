# Seams in the replica

**Problem.** The fixes for 0.5.0 collided most in `replica/core.cc` (17 commits) and
`replica/group/messages.h` (11). Work on overload, checkpoints, health and gateways would all edit the
same two files again: `Condition` was one flat struct of 25 members, filled by one function, and `Core`
had three jobs beside routing events.

## Where each kind of work goes

| Work | Its part of `Condition`, in `replica/group` | Its share of the turn |
|---|---|---|
| Overload and pacing | `Load`, in `load.h` | `LogKeeper`, `Primary` |
| Checkpoints and copies | `CatchUp` and `CheckpointNews`, in `catch_up.h` | `ServerLifecycle`, `LogBound` |
| Health and hand-over | `Health` and `Fitness`, in `health.h`; `Death`, in `death.h` | `Supervisor` |
| Gateways | `GatewayReach`, in `gateway_reach.h` | `GatewayDesk` |
| Volumes and hosts | `HostFacts`, in `host_facts.h` | `ServerControl` |
| Output commit | `OutputClaims`, in `claim.h` | `Claims`, `Reporter` |

`Health` is still what peers hear of at once, so `CheckpointNews` is a member of it, though it is
declared beside `CatchUp`. `core.cc` went from 381 lines to 237.

## Options

Only the chosen ones were built.

| Option | Verdict |
|---|---|
| Parts as base classes, so that no reader changes | The codec cannot list the members of a struct with bases |
| Parts as members, with a `fields` function that keeps the old order on the link | Every new figure would edit that one list, and one left out would silently not be sent |
| Parts as members, coded in their new order | Chosen. A nested struct adds no bytes, so the size is the same. The order is not, so this needs a link version that no release has |
| `Core`'s methods spread over several files | All would still share its header, and could reach every member |
| Three classes, each given only what it changes | Chosen. The price is their constructors: `GatewayDesk` takes eight references |

## How we know that nothing changed

The simulator's links take time by the byte, so a message of another size would steer every seed
elsewhere. With the size kept, `simulate 1 200` prints the same report before and after, byte for byte:
every count of a rare event, and every percentile of the failovers. The replica's unit tests changed
only in how they name members.
