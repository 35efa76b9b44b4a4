# An offer of Digest ended a working Basic login

Status: fixed

- **Found by** a tester of the fixes to sources.
- **How it showed.** A mock offered both, and knew the account only for Basic. Each refresh got 401. It was never released.
- **Cause.** [The fix for a Virtuoso with a password](virtuoso-with-a-password-cannot-be-followed.md) never tried Basic after a digest.
- **Fix.** Basic follows a refused digest if the server has offered it.
- **Test.** `WholeSourcesTest.aServerThatOffersBothGetsBasicOnceItHasRefusedTheDigest`
