# A long list was fetched again for every batch

Status: fixed

- **Found by** a test of paths across shards, which did 97 million units of work for 120,000 edges.
- **Cause.** A pattern was planned to fetch its whole list, which proved too long to remember. Each batch, and so each level of a path, read it again.
- **Fix.** After the first time, the stores check each row.
- **Test.** `ProductsTest.aJoinThatBringsStartsInManyBatchesWalksOnce`
