# A dropped store kept its predicates, and a new store of its name got them

Status: fixed

- **Found by** tests of access rights.
- **How it showed.** `/predicates` listed 3,000 triples of a store that was dropped, and again after it was added anew.
- **Cause.** The listing walked dropped stores too, and the drop left the counts in the catalog.
- **Fix.** It walks live stores. At level 2 the catalog zeroes a store's counts when it is dropped, and when it is added, for drops by earlier releases.
- **Test.** `HiddenStoresTest.aDropEndsTheCountsOfItsStoreAndNoVersionOfAnother`
