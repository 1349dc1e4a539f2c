# Alerts were silent for want of a metric, or after a drain

Status: fixed

**Found by** a model tester with Prometheus on three machines, and by a model's comparison of the rules with `promtool`.

| How it showed | Cause | Fix |
|---|---|---|
| All three machines lost power, and no critical alert fired | Each arm of `UnderstudyGroupDown` needed a living node | It also fires if a target that was one of the group's replicas is down, and no node speaks for the group |
| Any drain turned `UnderstudyGroupUnprotected` off for an hour | The rule excused the whole group | It excuses only a replica that was last seen drained, and was ready within the hour |
| One replica's old count of zero hid a far copy's damage | The rule took the least count | It takes that of the replica with the latest report |
| A schedule or backup job that had never succeeded raised nothing | Arithmetic on an absent series gives nothing | The time then counts from when the schedule or group was first seen |

**Cost.** A group whose backup job does not run `understudy backed-up` now raises a warning after 26 hours.

**Tests.** `tests/cluster/alerts_test.yml`, under `promtool test rules`.
