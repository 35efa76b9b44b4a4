# The console hid what became of an update

Status: fixed

- **Found by** an independent test of the console.
- **How it showed.** Running anything cancelled an update with no message. After a lost reply and a reload, an update applied twice.
- **Cause.** Updates shared one place and one abort with queries, and the key lived in the page's memory.
- **Fix.** An update goes on, and a notice reports it. Its key is in the browser's storage until the outcome is known.
- **Test.** `ConsoleUpdatesTest.anUpdateGoesOnAndIsReportedThoughSomethingElseIsRun` and `runningTheSameTextAfterAReloadAppliesItOnceAndEndsTheNotice`
