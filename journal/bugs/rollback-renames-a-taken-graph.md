# A rollback silently renamed a graph whose name another store had taken

Status: fixed

- **Found by** a test that checked a record of requests about graphs' homes.
- **How it showed.** A graph was emptied, and another store took its name, as `restore --store` does. A rollback then exited 0, with the graph's triples in `urn:recovered:...`.
- **Cause.** Any name that a store had lost, other than with a prefix, was put down to [the repair of 0.2.0's strays](stray-repair-ends-rollback.md).
- **Fix.** That repair notes its version, and only a rollback to before it renames. Any other gets 409, and is told how to take the name back. It does not do so itself, since that needs rights on the other store.
- **Test.** `GraphHomesTest.aRollbackDoesNotRenameAGraphWhoseNameAnOperatorTook`.
