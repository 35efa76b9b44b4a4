# A sound backup of a `--no-copy` store did not restore

Status: fixed

- **Found by** tests of the operator's tools.
- **How it showed.** After a name was taken by another store, or its prefix claimed and released, `restore` failed on that graph's home.
- **Cause.** A name and its digest could both be listed, in different stores. And the base had the names behind digests, which a prefix takes in, while the cluster had the digests, which it does not.
- **Fix.** Listing a name drops its digest, in the catalog too. A backup reads `/stores` with digests as they are, so that its manifest goes through the same changes as the catalog.
- **Test.** `StandbyTest.aNameOfAStoreThatMayNotBeCopiedKeepsOneHome`, and `RandomBackupTest` with odd seeds.
