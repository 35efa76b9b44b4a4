# An old ledger serves without a store that was added while the others were down

Status: fixed

- **Found by** an independent test of clients' records.
- **How it showed.** With the only store down, `add-store` succeeded on new nodes, and a write to the new store was acknowledged. The ledger's disks were put back, and all nodes but the new ones started. Queries got 200 without that store's data.
- **Cause.** Only the new store's own dossiers had noted it, and the roll call of an older layout need not meet those.
- **Fix.** `add-store` first commits a setting, which an existing store must note, and removes it afterwards (`NewStores`). A copy from before that is found out by that store. A copy that has the setting and lacks the store waits for a majority of its nodes.
  The other way was to have every cold start wait for every node outside the layout, since the old ledger cannot tell a dead spare from the new store's node. That would have let one dead spare stop the cluster.
- **Cost.** `add-store` is refused as `STORE_UNREACHABLE` while no shard has a majority, and takes three more versions. If the command is killed between its setting and the store, [cold starts wait for a majority of its nodes](interrupted-add-store-blocks-cold-starts.md).
- **Test.** `LostHistoryTest.aStoreIsAddedOnlyOnceAnotherHasNotedThat` and `RollCallTest.aLedgerThatWasAddingAStoreWaitsForItsNodes`.
