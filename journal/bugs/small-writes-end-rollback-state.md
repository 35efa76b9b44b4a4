# Five writes of one triple each ended a store's state for a rollback

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** After five loads into one store, each with one quad for another, the other could not be rolled back to before its last replacement.
- **Cause.** All that travelled as segments was a bulk write in every store that it touched. So were a few long triples, in a load, a PUT or an update.
- **Fix.** One rule for every write: it is bulk in a store of which it adds, deletes and clears 2,000 quads, or if it is a `load --replace`, a store's restore or a rollback.
- **Test.** `BulkWritesTest.aFewTriplesAreNoneHoweverTheyTravel`
- **Cost.** A large PUT or update counts what it clears, as a small one did.
