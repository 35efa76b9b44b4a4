# A waiting ledger told stores' names to anyone

Status: fixed

- **Found by** an independent test of access rights.
- **How it showed.** A made-up token got a 503 that named a store.
- **Cause.** The ledger's message was passed on before the caller was known.
- **Fix.** A failed snapshot names stores only to a caller who is known to read all.
- **Test.** `EndedAccessTest.aWaitingLedgerNamesItsStoresOnlyToThoseWhoReadAll`
- **Notes.** The first fix kept the code `STORE_UNREACHABLE` with no store's name. `FaultsTest` failed on that, so such a caller now gets `LEDGER_UNREACHABLE`.
