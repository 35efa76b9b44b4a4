# Queries that waited for a hung SERVICE killed the gateway

Status: fixed

- **Found by** an independent test of the fixes to admission. It came in with [letting such queries stand aside](hung-service-stops-look-ups.md).
- **How it showed.** 25 queries a second joined 60,000 local rows with an endpoint that never answered. A gateway of 512 MB ran out of memory.
- **Cause.** Each held 1.7 MB of keys that nothing charged, and the shares counted requests, not bytes.
- **Fix.** The keys are charged, and 256 KiB for each wait. Calls that have waited for 100 ms share a third of the account by what they hold. One that is too old to refuse drops its work and waits for its share.
- **Test.** `GatewayMemoryTest.joinsWithAServiceThatNeverAnswersWaitOrAreRefused`
- **Cost.** On that gateway one client may have 35 such joins waiting for one slow server, and the next gets 429.
