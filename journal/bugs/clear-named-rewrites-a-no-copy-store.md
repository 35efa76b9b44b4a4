# `CLEAR NAMED` rewrote the default graph of a `--no-copy` store

Status: fixed

- **Found by** tests of [concealed names](../concealed-names.md), before their release.
- **How it showed.** Clearing one triple took 3 to 6 s, and was audited as inserting 1.5 million.
- **Cause.** A store whose graphs are not all listed is emptied, and its default graph is written again.
- **Fix.** If it has only digests and no prefix, it is asked for its names. A digest with no triples is noted as read, so a write to it meanwhile has the update run again.
- **Test.** `ConcealedNamesTest.clearingNamedGraphsLeavesTheDefaultGraphAloneAndMissesNone`
- **Notes.** Cost: one read of the store.
