# A salvage did not wait for the log of a node that is a keeper only in the lost branch

Status: fixed

- **Found by** a new test of [a cluster that is put back to before a drain](cluster-put-back-to-before-a-drain.md).
- **How it showed.** The store's new replica returned, and fenced it. A salvage just then said that no node had a log of what was left behind, and asked for `--accept-loss`.
- **Cause.** A replica can fence its store before its node has set the lost log aside. The salvage waited for that only on the store's keepers in the present history.
- **Fix.** It waits for every node that answers.
- **Test.** `OldDisksTest.theLedgerAndAFormerReplicaArePutBackToBeforeADrain`, which met the race, and `SalvageRacesTest`, which forces it.
