# A stray that the repair left was in two stores

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** `GRAPH <g>` gave 30,001 rows from a copy and 1 from the stores, and a restore showed one store's triples to another's readers.
- **Cause.** If a third store had filled a stray's name, the repair only logged that. All else takes a name to have one store.
- **Fix.** The stray keeps its store and its readers, and becomes `urn:recovered:STORE:NAME`, in the same write as the rest of the repair. The name keeps the triples that it read before.
- **Test.** `GraphHomesTest.aStrayWhoseNameAThirdStoreHasFilledGetsAnotherAndKeepsItsReaders`
- **Notes.** Replacing the whole store was rejected, since that gives up its unused prefixes. Cost: one more scan of that store, once.
