# Very large or very many writes to a hidden store still show

Status: open

- **Found by** reading the code, while hidden stores were taken out of caches and conflicts.
- **How it shows.** An update runs again if 100,000 keys are written meanwhile, one of its own stores is written too, and a hidden write has a predicate that it read. Emptying a hidden store, or a very wide load, also has views and copies built again, which `Hindsight-Served` can show. No answer is wrong.
- **Cause.** Past its window, the ledger knows only when each predicate last changed in any store. A serving copy is built for all its stores at once.
- **What was tried.** The ledger now passes an update none of whose own stores was written, however old it is. The rest needs a table by store and predicate in its snapshots, and was not attempted.
- **Test.** `RecentWritesTest.aReadOlderThanTheWindowIgnoresHiddenStores`, expected to fail.
