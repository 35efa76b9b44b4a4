# A revocation missed the tokens of a maker that had ended with keep-made

Status: fixed

- **Found by** tests of the operator's tools.
- **How it showed.** A leaked token made another, and ended itself with `keep-made`. `token revoke` then found no such token, and the other went on writing.
- **Cause.** `Tokens.named` skipped entries with no rights.
- **Fix.** A full revocation also removes ended namesakes that still have tokens. It no longer reports success for an expired namesake while a live one, which the caller may not revoke, goes on.
- **Test.** `EndedAccessTest.aFullRevocationReachesWhatAnEndedMakerLeft`
