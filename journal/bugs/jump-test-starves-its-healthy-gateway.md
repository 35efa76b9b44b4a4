# The test of a jump sent its load to the gateway that was cut off

Status: fixed

- **Found by** CI, where `OutlastedFeedTest` failed once. The message was not kept, so this cause is the likeliest of those that repeated runs showed.
- **How it showed.** A run needs 50 answers from views. With two runs on eight cores there were 54 and 58. In one, no query was answered for 5 s, where 10 s fail the run.
- **Cause.** The harness's. Its clients shun a gateway that has 30 requests in flight, as one that has stopped answering. `outlast-feed` keeps 32 writers on the healthy gateway. So for as long as they wrote, nearly every request went to the one that was cut off, which refused it at once. On a slower machine they write for longer.
- **Fix.** The fault's own writers do not count. Half of the load now reaches the healthy gateway throughout, so the test is stricter. Its seed, rates and limits are unchanged.
- **Effect.** Later runs had 79 to 105 answers from views, and no gap over 1.4 s.
- **Test.** `GatewaysTest.butNotOneThatAFaultKeepsBusy`
