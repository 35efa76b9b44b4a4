# A `--no-copy` store's deleted predicates filled the catalog for good

Status: fixed

- **Found by** tests of plain use.
- **How it showed.** After ten replacements with 50,000 new predicates each, even the emptied cluster refused such a load.
- **Cause.** The catalog knows those predicates only as digests, which replicas could not count, so none was ever forgotten.
- **Fix.** A replica counts digests by reading the predicates of its quads. That happens only while predicates take over 8 MiB.
- **Test.** `WideDataTest.soDoThoseThatTheCatalogKnowsOnlyAsDigests`.
