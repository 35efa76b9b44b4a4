# The console failed on a graph whose IRIs hold a no-break space

Status: fixed

- **Found by** an independent test of the clients.
- **How it showed.** A `CONSTRUCT` showed a JavaScript error and no rows.
- **Cause.** Lines were split by `\S`, which in JavaScript excludes every kind of space.
- **Fix.** They are split at plain spaces only.
- **Test.** `ConsoleTest.aGraphIsShownThoughItsIrisHoldOddSpaces`
