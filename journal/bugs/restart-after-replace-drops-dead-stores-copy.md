# A dead store's copy can still be lost when a store with a prefix is replaced

Status: open

- **Found by** the work on [keeping that copy](replace-drops-dead-stores-copy.md).
- **How it showed.** One store is down, a store with a prefix is replaced, and the gateway restarts. Queries of the dead store, which its copy had answered, get 503. No answer is wrong.
- **Cause.** A copy is not saved while it hides the replaced graphs, and one saved before cannot follow that commit. Its successor needs every store. By the code, a gateway that missed those commits loses its copy too, and a copy that takes over half of its memory does not serve predicates that the two stores share. Those two were not run.
- **Fix.** None was tried. The bookmark would have to hold what the copy has given up, which changes its format.
- **Test.** `CopyBuildingTest.evenJustAfterAStoreWithAPrefixWasReplaced`, expected to fail. `aDeadStoresCopyOutlastsARestartOfItsGateway` is the same without the replacement.
