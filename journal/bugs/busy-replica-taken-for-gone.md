# A busy replica was taken for gone

Status: fixed

- **Found by** runs of the suite, where `ReplicaMemoryTest` failed now and then.
- **How it showed.** A reader of long literals got 503, "has gone silent", from a store whose only replica was running.
- **Causes.** A query gave up a copy that had sent no page for 4 s, even if it answered pings. And a fragment counted its work in rows, so a filter over 30 literals of 6 MB sent no page, and held its loop, until the end. The replica's log showed that stack at the moment of the 503.
- **A wrong guess.** Each loop of a gateway judged silence by its own replies, so they were made to share what they heard. That did nothing for a lone query.
- **Fix.** Only the connection judges silence, by pings, in ticks of its own loop. A copy that answers those gets 30 s for a page, or the query's deadline. Reading a long text counts as work.
- **Left as it is.** A process that is wholly frozen for 5 s cannot be told from one that is cut off, and is given up.
- **Tests.** `LostCopyTest.busyCopiesAreWaitedFor`, `EvaluatorTest.aFewLongTextsStopWithTheirRunAndShortOnesPayNothing`
