# A mirror was forgotten while it shared nodes with its store

Status: fixed

- **Found by** an independent test of the fixes to access and to the commands.
- **How it showed.** A host was drained onto the mirrored store's node, and on from there. No mirror was left.
- **Cause.** The fix for drain-drops-mirrors knew a mirror by its followers, and there were none.
- **Fix.** Mirrors are also noted in the ledger's settings, when they are added and before any new voter.
- **Test.** `OperatorCommandsTest.aMirrorOutlastsATimeOnItsOwnStoresNode`
- **Notes.** The list in `cluster.json` was not used: it still names mirrors that were dropped. So a mirror that has had no follower since the cluster's birth is not followed.
