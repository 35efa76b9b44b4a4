# A repeated `cluster set` succeeded though no store had noted it

Status: fixed

- **Found by** an independent test that checked a record of requests.
- **How it showed.** With every store down it failed, and then succeeded. An old ledger undid it.
- **Cause.** It sent nothing if a snapshot already had the policy.
- **Fix.** It always sends the policy, and so waits for a store to note it.
- **Test.** `UnwitnessedSettingsTest`.
- **Notes.** Cost: every `cluster set` takes a version and needs a store.
