# Each failed start of a ledger member leaked 16 MB

Status: fixed

- **Found by** an independent test of the ledger, by reading. Twelve failed starts in one process then held 188 MB of direct memory.
- **Cause.** If its log does not open, Ratis leaves a thread behind that holds the log's buffer.
- **Fix.** Ratis is built and started in a thread group of its own, in which that thread is ended after a failure.
- **Test.** `LedgerRecoveryTest.aLogThatDoesNotOpenLeavesNoThreadBehind`
- **Notes.** Putting only the start in the group did not work: building the server already makes the thread that opens the log.
