# A gateway does not note the revocation of a token that was just made

Status: fixed

- **Found by** a failure of `LostHistoryTest.aRevocationThatOnlyAWaivedStoreNotedIsStillKnownToTheGateway`, which then failed 2 of 5 times on a loaded machine.
- **How it showed.** A token is made and revoked between two of a gateway's looks at the ledger. The ledger is put back to between the two, and the only store that noted the revocation is waived. The token works again.
- **Cause.** The gateway moved its mark only if the settings differed from the last that it had noted, and the revocation had made them equal again.
- **Fix.** It moves the mark unless they are the same object, which any change replaces.
- **Test.** That test with `notedBefore`, which failed without the fix.
