# A patch that released a prefix was refused for an unrelated graph

Status: fixed

- **Found by** tests of the operator's tools, on the fix to the undo runbook.
- **How it showed.** A cluster that follows another with `changes` and `load` got 409 at a replacing load.
- **Cause.** One flag said that the write released some prefix, so all its graphs were held to their stores.
- **Fix.** Only graphs under a released prefix are.
- **Test.** `UndoRunbookTest.aWriteThatReleasesAPrefixMayAddToOtherGraphsWhereverTheyAre`.
