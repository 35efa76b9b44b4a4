# A gateway's first queries counted as saved

Status: fixed

- **Found by** a run of `WarmupTest` that never ended, in a process that was warm from other tests.
- **How it showed.** The sample was not written, though a thousand queries had been answered.
- **Cause.** From reading: the first look at the file, a second after the start, took all queries so far for the file's.
- **Fix.** Only those that the file brings count as saved.
- **Test.** `WarmupTest.keepsNoTextThatCouldQuoteADroppedStore` showed it once. No test forces the order.
