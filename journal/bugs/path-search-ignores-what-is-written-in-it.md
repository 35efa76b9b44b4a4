# A path search ignored an address, a `VALUES` or a `FILTER`

Status: fixed

- **Found by** a tester of path search.
- **How it showed.** A remote `SERVICE` in it read local data. `VALUES ?from` beside the settings restricted nothing, and a `FILTER` there dropped every path.
- **Cause.** Every nested `SERVICE` was taken for the edge pattern's wrapper, and all else joined that pattern, whose variables are its own.
- **Fix.** Each gets a 400 that names the address or the variable, and so does a setting inside the edge pattern. Moving them out of the search would guess: a filter on an end could choose the ends, or the rows.
- **Test.** `PathSearchTest.aMalformedSearchIsRefusedWithItsReason`.
