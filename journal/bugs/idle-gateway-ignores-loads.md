# An idle gateway ignored loads, and was slow to catch up

Status: fixed

- **Found by** runs of the benchmark.
- **How it showed.** After 24 loads, two gateways took 247 s to catch up, where a build takes 96. Meanwhile queries of the loaded stores went to the replicas.
- **Cause.** A gateway that has had no query for 10 s does not take a load in before its commit.
- **Fix.** An idle gateway takes loads in too, as long as its copy is current and not worn. Once it is worn, the next query has it built anew anyway. Counting a load as a query was rejected: one query before a first load would have had the copy rebuilt again and again throughout.
- **Test.** `ServingCopiesTest.anIdleGatewayTakesInALoadBeforeItsCommit`
- **Cost.** Those loads wait for idle gateways as they do for busy ones. Not timed.
