# A repeated revocation ended the successor too

Status: fixed

- **Found by** an independent test of the clients.
- **How it showed.** `DELETE /tokens/ann` was sent again with its key after a new `ann` had been made, and ended it.
- **Cause.** The route never read the key.
- **Fix.** A revocation with a key first asks the ledger for it, and records it afterwards with an empty write.
- **Test.** `EndedAccessTest.aRevocationThatIsRepeatedUnderItsKeySparesTheSuccessor`
- **Notes.** Refusing the header was rejected, since nginx adds it. The key is recorded before the answer, but not in the same step as the revocation.
