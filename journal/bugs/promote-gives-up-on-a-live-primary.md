# `promote` took a primary for lost after one failed request

Status: fixed

- **Found by** tests of the operator's tools.
- **How it showed.** The primary's ledger paused for ten seconds during a planned move. `promote` exited 0, both clusters took writes, and the new one lacked 65 of 209.
- **Cause.** It asked once, and took even a gateway's own 503 for absence.
- **Fix.** It asks for 12 seconds. It then stops if a gateway has answered, or if `--primary` was given. `--leave-primary` is the way on.
- **Cost.** The promotion for a lost site takes 12 seconds longer, unless that option is given.
- **Later.** It also [heeds a silent gateway, and tries the others](promote-takes-a-reachable-primary-for-lost.md).
- **Test.** `PromotionTest.soDoesOneWhoseGatewayAnswersWithoutItsLedger`.
