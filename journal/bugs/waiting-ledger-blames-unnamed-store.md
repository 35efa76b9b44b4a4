# A waiting ledger gave STORE_UNREACHABLE with no store's name

Status: fixed

- **Found by** `FaultsTest` (seed 1), run on a busy machine for the changes to admission.
- **How it showed.** After two of three nodes were killed, nine queries failed with a code whose message must name a store, and named none.
- **Cause.** The names are kept from callers who may not read every store, but the code stayed.
- **Fix.** Such a caller gets `LEDGER_UNREACHABLE`, which is also a 503.
- **Test.** `EndedAccessTest.aWaitingLedgerNamesItsStoresOnlyToThoseWhoReadAll`
