# A lapsed lease stopped queries for as long as most stores were stopped

Status: fixed

- **Found by** tests of the changes to the ledger.
- **How it showed.** With two stores of three stopped, two members paused for 11 s in turn. The third store's queries then got 503 until the others returned. So they did 10 s after most stores fell silent.
- **Cause.** Only stores could renew [a lease](../read-lease.md). A refused connection extended one, but did not revive it.
- **Fix.** Most gateways renew it while the stores are down, whether those are stopped or silent.
- **Cost.** A cold start on several machines needs half of the gateways. Where half of the gateways are ledger members, too few can renew it, so queries fail 10 s after more than half of the stores do.
- **Tests.** `ReplacedMemberScenesTest.soDoTheyOnceSilentOnesTurnOutToBeStopped` and `queriesGoOnWithHalfOfTheStoresOrMostGateways`.
