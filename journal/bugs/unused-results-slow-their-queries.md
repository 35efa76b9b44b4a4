# A query that was asked after each write was slower than its baseline

Status: fixed

- **Found by** an independent test of overload, in one run.
- **How it showed.** A scan of 4,000 rows stayed at 1.36 times its median under `planner=baseline`, which bypasses the cache.
- **Cause.** Each run recorded its result and what it read, for an entry that the next write dropped. Results that cannot be kept, being too large or drawn, were recorded each time too.
- **Fix.** After two recordings in a row that answered nothing, `Refills` leaves out the next 2, 4, … 32.
- **Measured.** One run each, of about 1,200 pairs on 3 cores of a busy machine: 1.40 times the baseline before (3.79 against 2.71 ms), and 1.03 after (3.25 against 3.16 ms).
- **Test.** `ResultCacheTest.aResultThatIsNeverUsedIsSeldomRecorded`
- **Cost.** Once its writes stop, such a query may run 33 more times before it is cached.
