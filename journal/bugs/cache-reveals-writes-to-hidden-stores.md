# The result cache told a token what was written to a hidden store

Status: fixed

- **Found by** tests of access rights.
- **How it showed.** Exactly the questions about a hidden triple's subject and object lost `Hindsight-Served: cache`.
- **Cause.** `WriteClock`, the summary's proofs, the list of graphs and the views' log all went by every store.
- **Fix.** `VisibleWrites` keeps a second clock, in which each store's regions have a secret salt, and asks it for a query's own stores. Summaries are compared store by store. Views skip commits to other stores. Hiding the header would have left the timing.
- **Test.** `HiddenStoresTest.onlyAVisibleWriteEndsACachedAnswer`
- **Notes.** Cost: up to 16 MiB on a gateway, and each commit is stamped twice. Emptying any store, or a very wide load, still has views and copies built again, which shows only that such a write happened. A sibling: `version=` was gone after any store was dropped, split or emptied. Now only the stores that are read count (`HiddenStoresTest.aDropEndsTheCountsOfItsStoreAndNoVersionOfAnother`).
