# A standby put the graph of a store that was added again in the default store

Status: fixed

- **Found by** tests of backups.
- **How it showed.** A base was taken while a store was dropped. The store was added again, and one of its old graphs written. The standby gave that graph to other readers, and a restore was refused.
- **Cause.** A dropped store keeps its names, `/stores` leaves them out, and adding it again put nothing in the change stream. A follower did not check that each graph had a home.
- **Fix.** From level 2 the ledger notes a returning store's names and prefixes as changes of that version. A reader of a backup checks the graph of each added quad. For older backups it takes the home from the write's only store, and a standby fails if the write had several.
- **Test.** `StandbyTest.aStoreThatIsAddedAgainKeepsItsGraphsAndPrefixes`.
