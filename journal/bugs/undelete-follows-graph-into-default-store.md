# Undoing a delete refilled a restricted graph in the default store

Status: fixed

- **Found by** tests of the fixes to backups.
- **How it showed.** After a bad `DROP ALL`, one ordinary insert gave the graph's name to the default store. The runbook put all its old quads there.
- **Cause.** A patch's headers placed only graphs with no home.
- **Fix.** `--undelete` writes one transaction for each store. If that releases a prefix, a graph that now lives elsewhere is refused by name, and the runbook says how to take it back.
- **Test.** `UndoRunbookTest.aGraphThatHasGoneToAnotherStoreIsNotRefilledThere`.
- **Not chosen.** Refusing every patch whose headers disagree with the cluster. A cluster that has mirrored another under 0.4.0 has all its graphs in the default store.
