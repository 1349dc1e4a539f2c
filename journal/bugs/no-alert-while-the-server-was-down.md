# No critical alert fired while the server was down

Status: fixed

**Found by** a model tester. sshd's restart was stuck, nothing listened, and `status` said DOWN. The shipped rules gave only a warning.

**Cause.** `UnderstudyGroupDown` asked only for a primary.

**Fix.** It also fires on `understudy_replica_serves_nobody`: the primary has no published listener, reaches no gateway, or stands still. The gauge is 1 for trouble, so a primary of 0.5.0, which lacks it, raises no false alarm during a roll.

**Test.** `alerts_test.yml`, and `test_metrics_hold_what_the_alerts_need`.
