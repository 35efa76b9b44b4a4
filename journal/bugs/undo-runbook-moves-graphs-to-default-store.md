# Undoing a `DROP ALL` put a restricted store's graphs in the default store

Status: fixed

- **Found by** tests of the operator's tools.
- **How it showed.** The graphs were under a prefix, which the drop had released. Added again from the change stream, they could be read by anyone who may read the default store. So could the new graphs of any writes that were replayed on another cluster.
- **Cause.** A load ignored a patch's headers, so each such graph was simply new.
- **Fix.** `PatchHomes` gives a new graph the store that `H graph`, `H prefix` or `H released` names for it, or else its write's only store. A load that names a store still decides by itself.
- **Test.** `UndoRunbookTest.aGraphUnderAReleasedPrefixComesBackInItsStore` and `writesThatAreReplayedElsewhereMakeTheirGraphsInTheSameStores`.
- **Limit.** A write to several stores does not say which has a graph that was placed before the patch begins. A cluster that has not been given that home puts it in the default store.
