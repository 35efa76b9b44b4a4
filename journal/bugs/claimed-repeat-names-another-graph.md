# Under a claimed prefix, a POST repeated across an upgrade names a graph that it did not make

Status: open

- **Found by** a tester of [the fix](repeat-names-another-graph.md) for graphs that are listed.
- **How it shows.** The repeat gets 201 and a `Location` that gives 404. The data is there once, in the first try's graph.
- **Cause.** `Commits.newGraph` looks for the old name among the listed graphs, and one under a prefix is not listed.
- **Why it is open.** No fix was tried. Asking the store would make an upload fail early while that is down, and the ledger cannot yet be asked for a key before the body's digest is known.
- **Test.** `LostHistoryTest.aRepeatNamesTheGraphThatAnEarlierReleaseMadeUnderAClaimedPrefix`, expected to fail.
