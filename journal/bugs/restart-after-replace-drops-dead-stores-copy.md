# A dead store's copy was lost when a store with a prefix is replaced

Status: fixed

- **Found by** the work on [keeping that copy](replace-drops-dead-stores-copy.md).
- **How it showed.** One store is down, a store with a prefix is replaced, and the gateway restarts. Queries of the dead store, which its copy had answered, get 503. No answer is wrong.
- **Cause.** A copy is not saved while it hides the replaced graphs, and one saved before cannot follow that commit. Its successor needs every store. By the code, a gateway that missed those commits loses its copy too, and a copy that takes over half of its memory does not serve predicates that the two stores share. Those two were not run.
- **Fix.** A replacement now [changes the copy in place](../swapping-tables.md), so nothing is hidden, and the copy is saved as at any other time.
- **Test.** `CopyBuildingTest.evenJustAfterAStoreWithAPrefixWasReplaced`. `aDeadStoresCopyOutlastsARestartOfItsGateway` is the same without the replacement.
