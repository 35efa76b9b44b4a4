# A load of over 100,000 new graphs holds up queries for a moment

Status: open

- **Found by** the fix for [the same hold on the ledger's readers](wide-commit-holds-the-ledger.md).
- **How it showed.** With 240,000 new graphs, nearly the most that can be listed, on three busy cores: one query of a steady client waited 0.46 s and got 429. No answer was wrong.
- **Cause.** A query's snapshot must include the load, so its gateway must first list the names. They go one by one into a persistent map, which takes the ledger about half a second too.
- **What was tried.** Only that profile. A plain hash table for large batches, under the persistent map, should take a twentieth of the time. But the order of its names would then depend on how a member got its state, and ledger rules walk those names. Building the map ahead from announced names fails whenever another write adds a graph in between.
- **Test.** `GraphHomesTest.aWideLoadsNamesAreListedWithAboutTheWorkOfAHashTable`, expected to fail. It shows the cause and not the wait: listing 120,000 names allocates 17 times as much as a hash table of them.
