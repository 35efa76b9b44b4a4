# A long command undid a `cluster set`

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** `add-replica` wrote its old `cluster.json` back, and the next `set` published a withdrawn origin.
- **Cause.** Each command changed the configuration that it had read at its start.
- **Fix.** A change reads the file again, under a lock.
- **Test.** `OperatorCommandsTest.aLongCommandKeepsWhatAnotherSetMeanwhile`
