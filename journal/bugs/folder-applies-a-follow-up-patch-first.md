# A folder applied v1.2.1 before v1.2, and dated patches went by their day

Status: fixed

- **Found by** tests of clients and connectors.
- **How it showed.** Deleted data came back, with exit 0. `28.12.2026 30.12.2026 4.1.2027`, typed in that order, was even reordered.
- **Cause.** Folders compared whole names, and `.1` sorts before `.rdfp`. A date's first number was taken for a counter.
- **Fix.** `NameOrder` itself drops the endings, for folders, archives and lists. It reads a date that ends in a year both ways, and has an order only if the readings that are possible agree.
- **Test.** `PatchOrderTest.aFolderGoesByNumbers` and `onlyTheOrderOfAWildcardIsChanged`.
