# A load fails if its voters are emptied in turn

Status: open

- **Found by** a tester of the fixes to recovery.
- **How it showed.** The load ended as not applied, with every voter ready.
- **Cause.** The gateway's list of the nodes that hold a file only grows, so it sends none again.
- **Fix.** None tried yet.
- **Test.** `UploadsTest.aFileReachesAVoterAgainThatWasEmptied`, expected to fail
