# A load of very many graphs could not commit beside a steady rival

Status: fixed

- **Found by** a tester of the changes to loads and views.
- **How it showed.** It got 503 after a minute, while a `--no-copy` store, or one that shared `urn:uuid:`, gained eight graphs a second.
- **Cause.** [Planned claims](failed-load-claims-prefixes.md) have the ledger refuse a commit that has missed a rival's graph, and each try takes longer than the gap between two of those.
- **Fix.** A load that finds such a rival between two tries commits its claims first, and checks the catalog that has them. Sending the Bloom filter to the ledger was turned down for its size. Cost: if that load fails after all, [it keeps the prefix](contested-load-keeps-its-prefix.md).
- **Test.** `WideDataTest.aLoadThatClaimsAPrefixCommitsBesideASteadyRivalUnderIt`.
