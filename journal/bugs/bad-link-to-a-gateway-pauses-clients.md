# A bad link to a gateway, or a starved gateway, pauses clients for as long as it lasts

Status: open

**Found by** the project's own earlier tests.

**How it shows.** With 15% loss or 8 Mbit/s between the gateway and the primary, clients wait for the whole test,
under "protected".

**Cause.** A gateway counts as reached while its small reports arrive. Nothing measures whether its packets do.

**Tried.** Nothing yet. The age of the oldest unsettled batch should count against the primary, as [its own
entries](primary-whose-entries-reach-nobody.md) now do.

**Test.** `test_a_crawling_link_between_the_gateway_and_the_primary_is_got_round` in
`tests/cluster/test_known_issues.py`, an expected failure.
