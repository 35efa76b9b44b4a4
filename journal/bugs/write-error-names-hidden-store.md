# A write's error named a hidden store

Status: fixed

- **Found by** a tester of access.
- **How it showed.** A `LOAD` that met a restarted ledger was told for which store that waited.
- **Cause.** [The earlier fix](errors-name-hidden-store.md) covered only the call's own snapshots. The writer and refreshes take theirs.
- **Fix.** `Exchange.fail` screens every failure of a call, and a source's status is screened as it is made.
- **Test.** `HiddenStoreWalkTest.aLedgerThatWaitsNamesItsStoreAtNoEndpoint`
- **Notes.** It goes by the ledger's words, since writers change the code. Searching messages for hidden names was rejected: a message may quote its request, which would confirm guesses.
