# A store whose drop was lost with the ledger takes writes that a rebuild drops

Status: open

- **Found by** the work on [its sibling](dropped-and-readded-in-lost-history.md).
- **How it showed.** In a test: a dead store is dropped and added again while only one other store is up. The ledger is put back, that store is waived, and the dropped store's nodes return. They take writes, which are gone once the waived store is back.
- **Cause.** Each history has acknowledged writes to a store of that name, in different shards, and a rebuild keeps one layout.
- **Fix.** None. Keeping the old shards lost the new store's writes instead. Refusing the rebuild would leave no way to start. It needs the old shards' writes since the waiver to be replayed into the new ones.
- **Test.** `LoneWitnessTest.andThoseThatTheDroppedOneTookInTheWaiver`, expected to fail
