# A backup whose disk was a little slow stayed behind for good

Status: fixed, down to two thirds of the load

**Found by** the audit's hot parts.

**How it showed.** A rebuilt replica stayed a second behind, and never became ready.

**Cause.** The only help for a laggard was to rest the primary's server for a quarter of the time. Uploads leave it idle for longer anyway.

**Fix.** Input is [rationed](../input-ration.md#laggards) to 85% of what the laggard runs. One that could not gain at two thirds of the load gets no such help, since uploads would then wait over 1.5 s.

**Tests.** `ALaggardThatIsALittleTooSlowCatchesUp` and `OneThatIsFarTooSlowCostsNothing` in `tests/replica/intake_test.cc`.

**Cost.** Uploads lose up to a third of their speed meanwhile.
