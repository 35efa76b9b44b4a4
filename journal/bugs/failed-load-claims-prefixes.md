# A failed load with very many new graphs leaves homes or prefixes behind

Status: open

- **Found by** a tester of the core under faults.
- **How it showed.** A load with over 9 MiB of new graph names keeps the homes of the rest when it fails. One that fills the catalog's list of graphs keeps the prefixes that it claimed.
- **Cause.** An entry of the ledger holds 15 MiB, and a load forgets the names under a prefix once that is claimed.
- **What was tried.** Names up to 9 MiB [now commit with the load](refused-load-gives-graphs-homes.md). Claiming only at the commit is unsafe as it stands: a rival may meanwhile make one of the forgotten graphs in another store. It needs reservations in the ledger that end with their load.
- **Test.** `GraphHomesTest.norDoesOneWithMoreThanNineMebibytesOfNewNames`, expected to fail.
