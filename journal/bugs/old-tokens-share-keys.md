# Tokens of the first release shared the root token's idempotency keys

Status: fixed

- **Found by** an independent test of the fix that gave keys to a token's name.
- **How it showed.** A write was acknowledged and not applied, since another token had used its key.
- **Cause.** The token of a rebuild was recognised by having no maker, and the first release recorded none.
- **Fix.** That token names the rebuild as its maker.
- **Test.** `LostHistoryTest.tokensOfTheFirstReleaseWhichNameNoMakerHaveKeysOfTheirOwn`. It was run without the fix only later, and failed.
