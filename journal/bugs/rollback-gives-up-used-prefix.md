# A rollback gave up a prefix that was in use

Status: fixed

Found by an independent test of the operator's tools. Later graphs under the prefix went to the default store, and its readers.

**Cause.** As in [replace-loses-graph-homes](replace-loses-graph-homes.md): only a load with very many names renewed its claims.

**Fix.** The same. `restore --store` also claims the backup's prefixes, after listing the names that other stores have under them.

**Test.** `GraphHomesTest.aPrefixThatIsStillUsedOutlastsAReplacementAndARollback` and `storesAreRestoredOneByOneWithTheirPrefixes`.

A wrong replacement rightly gives up a prefix, and rolling it back left later graphs in the default store too. The catalog now remembers the last 1,024 prefixes given up, and a rollback claims those that its graphs lie under (`aRollbackBringsBackAPrefixThatAWrongReplacementGaveUp`).
