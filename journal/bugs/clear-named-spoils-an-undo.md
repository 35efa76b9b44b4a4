# A later `CLEAR NAMED` spoiled the undoing of a delete

Status: fixed

- **Found by** tests of the operator's tools.
- **How it showed.** In a store with a prefix, none of the default graph's quads came back. In a `--no-copy` store, the cleared graph's did.
- **Cause.** The stream told how the clear was carried out, and not what it meant: as an emptying with the default graph written again, or as clears of the graphs that had triples.
- **Fix.** The write's [unplaced deletes](../unplaced-deletes.md) say that it meant all named graphs, and whether it meant the store's own.
- **Test.** `UndoRunbookTest.aLaterClearOfNamedGraphsKeepsNothingOutOfTheDefaultGraph`, and `whatWasRemovedFromAGraphWithNoHomeStaysAway`.
