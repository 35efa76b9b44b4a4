# A repeat of an applied load was told that it was not applied

Status: open

- **Found by** a tester of the core under faults.
- **How it showed.** It got 409 once its prefix had gone to another store, and 502 once the file of its `LOAD` was gone.
- **Cause.** The key was looked up only after a status below 429, and never after a failure while the body was read.
- **Fix.** `Commits.mayLast` says which failures lead to the look-up, and includes those of other servers. If its key is known, a failed upload is read to its end, to recognise it. Such a repeat gets the first version but no counts, since its files could not be parsed.
- **Test.** `GraphHomesTest.aRepeatOfALoadThatCouldNoLongerApplyGetsItsVersion`, and `andItsCounts`, which is expected to fail: the ledger keeps no counts with a key.
