# A failed load of very many graphs kept the prefixes that it had claimed

Status: fixed

- **Found by** tests of the core under faults.
- **How it showed.** A load of 260,000 graphs that ended in a syntax error loaded nothing, but every new graph under its prefix then belonged to its store.
- **Cause.** A load forgets the names under a claimed prefix, to bound its memory, and so it committed the claim as soon as the list was full.
- **Fix.** `PlannedClaims` keeps the claims until the load's own commit. A rival may meanwhile make one of the forgotten graphs in another store, so a Bloom filter of them is checked against each later catalog, and the ledger refuses a commit whose catalog has missed such a graph. Failing at any rival under the prefix was rejected, since `urn:uuid:` is everybody's. Cost: 8 MiB for such a load, and it now fails with `CONFLICT` where the rival's graph went to its store. Claims are still made at once below cluster level 2, and where committed names alone have filled the catalog, since the next write would need those anyway.
- **Test.** `WideDataTest.aLoadThatFailsClaimsNoPrefix`; `WritesTest` and `LedgerStateTest` have the rival.
