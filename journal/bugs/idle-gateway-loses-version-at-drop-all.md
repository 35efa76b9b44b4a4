# An idle gateway cannot read the version before a `DROP ALL`

Status: open

- **Found by** a lead on reading past versions.
- **How it showed.** `version=V` gets `VERSION_GONE` at once, if a store with prefixes has been emptied since, and the gateway heard of no version between V and that. It was shown in a unit test only.
- **Cause.** A past version needs a catalog from before the emptying, and only gateways that heard one keep it.
- **What was tried.** On paper only: the present catalog with the released prefixes put back. It cannot tell which names another store has taken since, so a graph could read as empty. The ledger would have to keep the earlier homes.
- **Test.** `PastCatalogsTest.anIdleGatewayReadsTheVersionBeforeAStoreWasEmptied`, expected to fail.
