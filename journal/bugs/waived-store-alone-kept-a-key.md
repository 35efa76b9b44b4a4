# A key that only a waived store's dossiers had was forgotten

Status: fixed

- **Found by** the seeded simulation of lost ledgers.
- **How it showed.** A store trimmed its log once its own dossiers had a write's idempotency key. The ledger was lost and rebuilt with that store waived. After its return and a second rebuild, a repeat of the acknowledged write was applied again.
- **Cause.** From the returning store's dossier the rebuild took only the keys of writes that changed no store.
- **Fix.** It also takes those of writes to a waived store, which the waiver did not drop.
- **Test.** `LossScenesTest.aKeyThatOnlyAWaivedStoresDossiersHaveComesBack`, which failed without the fix.
