# Two disks that lose what they had synced

Three known losses each need two disks that confirmed a write and then lack it, with no sign of damage. We had argued that none can be fixed. A model tester attacked each argument, on paper.
None stands as a proof. Each is a trade, and only the first cure was ever built.

| Case | Our argument | What the tester showed | The cure's cost |
|---|---|---|---|
| [Both go back to snapshots, and the gateway that knows is away](bugs/two-old-disks-serve-until-the-gateway-returns.md) | All who can speak hold the same bytes as after a power loss that one gateway does not survive | True, but it is promise 6 that makes them serve then, not promise 4. Waiting for every gateway cures it | One dead gateway keeps a group down after each power loss. That was built, and withdrawn |
| [Both lose their last write, just before a power loss](bugs/damaged-last-write-passes-for-torn.md) | They equal two disks that lost power just before it | Only if a whole tail is lost. If an entry counted once a second, separate write had followed it, one lost write would be harmless or noticed | A second flush in every commit |
| After a power loss, one disk is wiped and the other that held a write is old | "The other two are true" looks like "one is old, and one lagged" | Only while gateways store nothing. A stamp on a gateway's disk, written now and then, shows any rollback that is older than its interval | Gateways need a state folder |

The third cure costs no availability and nothing on the data path, so it is the one to try first.
