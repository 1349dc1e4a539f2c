# Open bugs that have no test yet

They are known from runs or readings that the journal records.
Each moves to [its own file](bugs/README.md) when it gets a test or a fix. The causes come from reading. Each table is worst first.

## Hangs and pauses

| What goes wrong | Cause, or where to look |
|---|---|
| If a gateway's delay to the backups leaps to 150 ms just as the primary fails, what it held for 3,125 clients takes up to 1.8 s | [The eighth audit](audits.md#the-eighth-audit). It did not recur in 48 tries, nor in 32 on 0.5.0 |
