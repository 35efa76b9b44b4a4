# A waiver's message advised dropping the default store

Status: fixed

- **Found by** an independent test of the ledger's fixes.
- **How it showed.** The advised command is refused for that store.
- **Cause.** One message served all stores.
- **Fix.** For the default store it says to start the replicas, on empty folders if need be.
- **Test.** `LedgerStateTest.aWaiverAdvisesNoCommandThatTheDefaultStoreRefuses`. It failed before the fix.
