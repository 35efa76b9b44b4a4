# A gateway that is cut off from the ledger lets its first queries wait

Status: open

- **Found by** a check of partitions.
- **How it showed.** Queries from the first 2.3 s of a cut waited up to 4.6 s for their 503. Later ones got it in 0.2 s.
- **Cause.** Whether a gateway is cut off is asked only as a query arrives. One that came earlier waits for the rounds that were out, and then for all of its own.
- **What was tried.** Nothing yet. A first test compared a query with one that came 2 s before it. That would have failed whatever the code did, since a round lasts about as long, and was replaced.
- **Test.** `SnapshotsTest.aQueryFromTheStartOfACutFailsNoLaterThanOneThatCameAfterIt`, expected to fail.
