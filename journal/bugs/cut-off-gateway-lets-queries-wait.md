# A gateway that is cut off from the ledger lets its first queries wait

Status: fixed

- **Found by** a check of partitions.
- **How it showed.** Queries from the first 2.3 s of a cut waited up to 4.6 s for their 503. Later ones got it in 0.2 s.
- **Cause.** Whether a gateway is cut off is asked only as a query arrives. One that came earlier waits for the rounds that were out, and then for all of its own.
- **Fix.** When a cut becomes known, those who already wait get the same 0.2 s as newcomers. With the only member paused for 6 s, the longest wait for a 503 fell from 3.9 s to 2.1, which is the time that one round takes to fail (one run each).
- **Wrong guess.** A first test compared a query with one that came 2 s before it. That would have failed whatever the code did, and was replaced.
- **Test.** `SnapshotsTest.aQueryFromTheStartOfACutFailsNoLaterThanOneThatCameAfterIt`
