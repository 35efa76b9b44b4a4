# A forced start dropped all sources

Status: fixed

- **Found by** reading the runbook, which admitted it.
- **How it showed.** Followed stores went stale with no alert, and lost their `--max-age`.
- **Cause.** Sources were not among the settings that last, since a lost entry may have removed one.
- **Fix.** From level 4 they last. A removal is in the same log as the writes that follow it, so a timeline that lacks the removal lacks those writes too. They can only come back by a salvage, which therefore ends that store's source.
- **Not changed.** Named queries, `--schema` and `--no-copy` already lasted. A change of one is lost only where a write would be: the ledger lost its disks, and only the missing nodes hold the entry. Tokens still end. The running nodes have the same disks whether or not a missing node holds a revocation, as [this bug](waiver-revives-token.md) shows, so keeping tokens would revive revoked ones.
- **Tests.** `TravellingSettingsTest.theyOutliveAForcedStart`, and `OutagesTest.aSalvageEndsItsSourceAndNoOther`.
