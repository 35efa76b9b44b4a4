# Under a claimed prefix, a POST repeated across an upgrade named a graph that it had not made

Status: fixed

- **Found by** an independent test of [the fix](repeat-names-another-graph.md) for graphs that are listed.
- **How it showed.** The repeat got a `Location` that gave 404. The data was there once, in the first try's graph.
- **Cause.** `Commits.newGraph` looked for the old name among the listed graphs, and one under a prefix is not listed.
- **Fix.** It asks the store, and waits for that as long as a load would.
- **Test.** `LostHistoryTest.aRepeatNamesTheGraphThatAnEarlierReleaseMadeUnderAClaimedPrefix`, which was expected to fail.
- **Notes.** Cost: one lookup for a token's keyed POST that makes a graph under a prefix.
