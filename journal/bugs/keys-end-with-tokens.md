# With tokens, the keys that a rebuild kept could never be used

Status: fixed

- **Found by** an independent test that checked a record of requests.
- **How it showed.** A keyed write applied twice when it was repeated with the new token after a rebuild.
- **Cause.** A key was hashed with the token's secret, and a rebuild ends every token.
- **Fix.** A key goes with the token's name, and the token that a rebuild prints has the root token's. The ledger is also given the old form, so keys of earlier releases still count.
- **Test.** `LostHistoryTest.aTokensKeysPassToTheNextOfItsNameAndToNoOther`, `LedgerStateTest.aKeyIsKnownByItsAliasAndRecordedWithoutIt`.
- **Notes.** Cost: 33 bytes more in a keyed write of a token.
