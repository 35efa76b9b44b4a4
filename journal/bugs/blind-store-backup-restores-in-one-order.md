# A backup of one store that lacked another's names under its prefix had to be restored after that one

Status: fixed

- **Found by** the work on [backups of single stores](store-backups-restore-in-one-order.md).
- **How it showed.** The other store's restore was refused, and named the graph.
- **Cause.** A token that may not read a store must not learn its names. The restored prefix then takes them in.
- **Fix.** `restore --store` takes the names of its graphs back, by `/claim?take=true`. That uses the commit with which stray graphs are moved, and only while the graph is empty. It also serves where the other store still lists the name.
- **Test.** `GraphHomesTest.soAreThoseOfATokenThatCannotSeeTheOthersGraph`, which was expected to fail, and `GrowingBackupTest.aStoreIsRestoredWithAGraphWhoseNameAnotherHasOnlyIfThatIsEmpty`.
- **Cost.** It needs `admin` on `*`, and serving copies are built again.
