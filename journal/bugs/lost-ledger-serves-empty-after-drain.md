# An empty ledger served, and intact replicas deleted their data

Status: fixed

- **Found by** an independent test of the ledger.
- **How it showed.** The drained first nodes lost their disks. Queries gave 200 and no rows, and the true voters deleted the shard at their next start.
- **Cause.** The roll call asked only the voters of the ledger's own layout, and a node compared version numbers of two histories before deleting.
- **Fix.** The roll call also asks the configuration's other replica nodes. Every node tells the ledger what it knows when it fetches its dossier, and one that knows more stops the ledger. A node follows no older layout than it has noted, and deletes only for a history that includes its mark.
- **Test.** `LedgerRebuildTest.aNodeOutsideTheFirstLayoutStopsAnEmptyLedgerAndKeepsItsData`, which failed before the fix, and `RollCallTest.aLedgerThatLooksNewWaitsForTheNodesOutsideItsLayout`. It failed with the rule taken out.
- **Notes.** A new cluster waits for all of its replica nodes at its first start. If the members have an old `cluster.json` and the added nodes are down too, nothing can tell, until one of those starts.
- **A bug in the fix.** For a moment after an objection, a member answered `STORE_UNREACHABLE` with a message that named no store. The fault checker found it (`old-ledger-under-gateways`, seed 7202). It has no test of its own.
