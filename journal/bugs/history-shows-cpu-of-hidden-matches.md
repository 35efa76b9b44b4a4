# The history's CPU time grew with hidden matches

Status: fixed

- **Found by** a tester of access.
- **How it showed.** `meanCpuMillis` of a limited token's calls rose with the matches in a store that it could not read.
- **Cause.** A serving copy reads all stores' matches and then filters them.
- **Fix.** Only a token that reads every store gets CPU times. Others' slowdowns go by latency.
- **Test.** `HiddenStoreWalkTest.theHistoryShowsCpuTimeOnlyToAReaderOfEveryStore`
- **Notes.** A client can still time its own requests.
