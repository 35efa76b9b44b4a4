# A load into a new store made another gateway log an error

Status: fixed

- **Found by** tests of serving copies.
- **How it showed.** `ArrayIndexOutOfBoundsException`, and the load was not taken in before its commit.
- **Cause.** The gateway looked the load's shards up in the last layout that it had heard of.
- **Fix.** It takes a snapshot first.
- **Test.** `ServingCopiesTest.aGatewayIsToldOfALoadIntoShardsThatItHasNotHeardOf`.
