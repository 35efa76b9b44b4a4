# An idle gateway ignores loads, and is slow to catch up

Status: open

- **Found by** runs of the benchmark.
- **How it showed.** After 24 loads, two gateways took 247 s to catch up, where a build takes 96. Meanwhile queries of the loaded stores went to the replicas.
- **Cause.** A gateway that has had no query for 10 s does not take a load in before its commit.
- **What was tried.** Nothing yet. Such a gateway does not review its copy's scope either, so removing the condition alone is not known to be safe. The test passes if the gateway is not left idle.
- **Test.** `ServingCopiesTest.anIdleGatewayTakesInALoadBeforeItsCommit`, expected to fail.
