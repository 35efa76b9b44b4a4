# Behind a balancer, `promote` took a paused primary for lost

Status: fixed

- **Found by** tests of the recent fixes.
- **How it showed.** The backup was taken through HAProxy, and the primary's ledger paused for 35 seconds. `promote` exited 0, and then both clusters took writes.
- **Cause.** `/ready` fails without the ledger, so the balancer answered with its own 503. [The earlier fix](promote-gives-up-on-a-live-primary.md) stopped only for an error that a gateway had worded.
- **Fix.** Any HTTP error from that address stops `promote`, which names `--leave-primary`.
- **Cost.** If a site is lost and its balancer is not, the operator must give that option.
- **Later.** A balancer that passes TCP on [stops it too](promote-takes-a-reachable-primary-for-lost.md).
- **Test.** `PromotionTest.soDoesABalancerThatFindsNoGatewayReady`.
