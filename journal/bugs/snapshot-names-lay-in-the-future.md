# Snapshots had names from the future, which could recur

Status: fixed

**Found by** a model tester.

**How it showed.** Of eight snapshots in a row, seven were named for after a save that they lacked. A name that was dropped came back for other files.

**Cause.** The second was stepped until no kept snapshot had the name.

**Fix.** The runtime refuses a command in a second in which one was taken or dropped, and the command tries again. It may then share one that a schedule has taken since, or a schedule of one second would starve it.

**Test.** `NoNameLiesAheadOrIsGivenTwice` and `ACommandGetsOneThoughAScheduleUsesEverySecond` in `tests/process/snapshots_test.cc`.

**Cost.** `snapshot take` may wait for a second. The command of 0.5.0 reports the refusal instead.
