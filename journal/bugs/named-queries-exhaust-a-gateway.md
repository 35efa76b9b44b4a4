# Named queries ran a gateway out of heap

Status: fixed

- **Found by** a tester of limits.
- **How it showed.** 64 calls that each wrote a list of 5,000 ids at 400 places ended it. So did one `GET /api` of 350 queries with 3,800 parameters each.
- **Cause.** The filled text was neither limited nor booked. The listing held every query's parameters and the whole document at once.
- **Fix.** Values and the text are charged before they are made, and a text over 32 MiB gets 413, as at `/sparql`. The listing is written one query at a time, and streams past 1 MiB. The cache of definitions weighs their parameters.
- **Test.** `NamedQueryTest.aListIsChargedAtEachMentionAndNeverPassesTheLimitOfAText`, `NamedQueriesTest.aLongListingIsSentAsItIsMade`.
