# `CLEAR ALL` missed a graph whose name its store had just taken

Status: fixed

- **Found by** tests of the core, on a cluster with no fault.
- **How it showed.** `CLEAR ALL ; LOAD` on store b waited for its file. Meanwhile b took an empty graph's name from a, and a triple was written there. The update committed later, and left that triple.
- **Cause.** The update had read which graphs b has. The ledger took that read to be changed only if the list of all names had grown, or a claim had changed. A name that moves leaves the list as long as it was.
- **Fix.** From level 3 on, the ledger counts any change of the list, for every reader of a store's names. Below that it keeps the earlier rule, since all members must decide alike.
- **Test.** `LedgerStateTest.aNameThatAStoreTakesFromAnotherConflictsWithAReadOfItsNames`. The outside test's case went from 3 wrong of 3 to none.
- **Cost.** An update that read a store's names runs again after a take.
