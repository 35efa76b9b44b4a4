# The replay of a `CLEAR NAMED` added a bad load's quads again

Status: fixed

- **Found by** tests of the operator's tools.
- **How it showed.** A bad load into the default graph of a store with a prefix, a `CLEAR NAMED`, and then the runbook's rollback and replay left the load's quads in place.
- **Cause.** That clear empties the store and writes the default graph again, and the replay repeated those rows.
- **Fix.** The write notes among its [unplaced deletes](../unplaced-deletes.md) that it put the graph back, and which quads the same update did ask to add there. The replay leaves the others out.
- **Not chosen.** A clear of all graphs but one in replicas, copies and views: a new operation in each. Deleting the named graphs quad by quad: too slow for the stores that have prefixes.
- **Test.** `UndoRunbookTest.theReplayOfAnEmptyingAddsOnlyWhatItWasAskedTo`.
