# After a rebuild, a rollback did not claim its graphs' prefix again

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** A store was replaced, the ledger rebuilt, and the store rolled back. The next graph under its prefix went to the default store, which others could read.
- **Cause.** Released prefixes are settings, and no dossier kept them. Nor did any keep the record of a mirror whose stores share their nodes.
- **Fix.** Both outlive a rebuild.
- **Test.** `LoneWitnessTest.aRollbackAfterARebuildClaimsItsPrefixAgain`, which failed without the fix.
