# A load of very many graphs could not commit beside a steady rival

Status: fixed

- **Found by** tests of the changes to loads and views.
- **How it showed.** It got 503 after a minute, while a `--no-copy` store, or one that shared `urn:uuid:`, gained eight graphs a second.
- **Cause.** [Planned claims](failed-load-claims-prefixes.md) have the ledger refuse a commit that has missed a rival's graph, and each try takes longer than the gap between two of those.
- **Fix.** At first, a load that found such a rival between two tries committed its claims first. But [it then kept the prefix if it failed](contested-load-keeps-its-prefix.md), so it now sends the ledger a filter of its graphs.
- **Test.** `WideDataTest.aLoadThatClaimsAPrefixCommitsBesideASteadyRivalUnderIt`.
