# A long update's second attempt held up small updates of other data

Status: fixed

- **Found by** an independent test that checked records under faults.
- **How it showed.** Increments in another store waited 68 s, unrefused, if they conflicted once.
- **Cause.** Updates that have lost take turns in one of 16 lanes, chosen by a hash of their first read, and kept the place to their end.
- **Fix.** A turn ends after five seconds, though the update goes on. A lane for each key was weighed: it would not bound how many losers run, nor part updates that only begin with the same read.
- **Test.** `LongUpdatesTest.aLongSecondAttemptHoldsUpNoOtherLoser`
- **Cost.** Rivals on one gateway whose attempts take over five seconds may overlap and lose again, as those on different gateways do. Not measured.
