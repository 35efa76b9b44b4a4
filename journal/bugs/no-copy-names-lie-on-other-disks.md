# A `--no-copy` store's graph names and predicates lay on other stores' disks

Status: fixed

- **Found by** tests of access rights.
- **How it showed.** Both were in plain text in another store's copy of the ledger's log.
- **Cause.** Every commit record names them, for the catalog.
- **Fix.** At level 2 the writer sends [digests](../concealed-names.md).
- **Test.** `ConcealedNamesTest`
