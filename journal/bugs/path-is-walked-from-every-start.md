# A path was walked once for each start

Status: fixed

- **Found by** a review of 0.5.0: all that 8,000 papers cite took 8 s, and the first node on a cycle 2 s.
- **Cause.** Every pair of a start and an end was listed or tried, whatever read them.
- **Fix.** See [Paths from many starts](../paths-from-many-starts.md).
- **Test.** `ProductsTest.aPathFromManyStartsIsWalkedOnce` and `RandomPathsTest`
