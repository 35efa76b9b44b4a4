# A store whose drop was lost with the ledger takes writes that a rebuild drops

Status: open

- **Found by** the work on [its sibling](dropped-and-readded-in-lost-history.md).
- **How it showed.** In a test: a dead store is dropped and added again while only one other store is up. The ledger is put back, that store is waived, and the dropped store's nodes return. They take writes, which are gone once the waived store is back.
- **Cause.** Each history has acknowledged writes to a store of that name, in different shards, and a rebuild keeps one layout.
- **Fix.** None. Keeping the old shards lost the new store's writes instead. Refusing the rebuild would leave no way to start. It needs the old shards' writes since the waiver to be replayed into the new ones.
- **Why no rebuild can be right.** The nodes that run in the waiver hold exactly what they would hold had the store never been dropped, and in that case it must take writes. So both histories are acknowledged, and no order of their requests gives both sets of answers: the waiver's queries see data from before the drop, and none of the new store's. A replay would save the inserts, but its deletes and conditional updates were judged on data that no longer exists.
- **What could be.** Refusing to drop a dead store, or to add it again, unless every other store is up. With two stores lost for good, neither could then be dropped. It was not built.
- **Test.** `LoneWitnessTest.andThoseThatTheDroppedOneTookInTheWaiver`, expected to fail
