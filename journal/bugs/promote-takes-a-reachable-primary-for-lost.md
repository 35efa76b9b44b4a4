# `promote` took a primary that could still be reached for lost

Status: fixed

- **Found by** reading `promote`, and then shown on real processes.
- **How it showed.** `promote` exited 0, the new primary lacked the old one's last write, and then both took writes. It took any one of these:
  - The backup went through a TCP balancer, whose gateway was down for 14 seconds.
  - The backup's gateway was paused.
  - The backup's gateway was dead, and the cluster had another.
- **Cause.** Any request that got no HTTP answer counted as a lost site, and only one address was known.
- **Fix.** `PrimarySearch` has the one rule: a primary is lost only if none of its addresses takes a connection, or another cluster answers there. `/stores` lists the cluster's gateways, and the backup passes them on to the standby. If the usual address does not lead to the primary, `promote` tries the others, and takes over through one that does. It leaves out those that the standby's own gateways have.
- **Cost.** If a site is lost and its TCP balancer is not, the operator must give `--leave-primary`, as with an HTTP balancer. Where packets are dropped, a promotion takes up to 18 seconds longer.
- **Limit.** A primary that is wholly cut off, or down for the whole search, looks lost. The standby keeps 64 addresses, and a primary of 0.4.0 names none but its usual one.
- **Test.** `PromotionTest.soDoesABalancerThatTakesAConnectionAndClosesIt` and `aPrimaryIsFoundAtItsOtherGatewaysIfTheBackupsOwnIsGone`.
