# Faults of Ratis that were read in its source

Status: fixed

- **Found by** an independent test of the ledger, by reading.
- **How it showed.** None was shown on a running cluster.
- **Cause.** A second snapshot that arrives while one is being loaded is never loaded. After a failed sync, only the last waiting entry is told, so the thread that takes appends waits for ever. Any read error at a start cuts the log there. A folder that may not be used is reported like a damaged one.
- **Fix.** A member refuses a snapshot while it loads one, and restarts if it lacks its next entry for 30 s. The wait for a sync ends when the log fails. `RaftFiles` cuts a damaged tail itself, and never on an error of the system; Ratis cuts nothing. Permissions are checked first.
- **Test.** `RefusedFilesTest` has a real read error and a real missing permission. `RatisLapsesTest` has the snapshots and the failed sync, with a stand-in for Ratis, since a test cannot time those races. `LedgerFaultsTest.damageToAnyFileIsRepaired` covers the cutting.
- **Notes.** Cost: a log file that the disk can never read keeps its member out until an operator empties the folder.
