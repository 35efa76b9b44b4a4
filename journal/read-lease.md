# A lease for reads

Members that are cut off cannot tell whether the stores are down or have been taken over by a second ledger. The second cannot tell whether the first is dead. So [the first needs a lease](bugs/second-ledger-leaves-the-first-answering.md) from nodes that the second must reach.

Each member asks every keeper for its promised era once a second (`ReadLease`). Half of the stores renew its lease for 10 s from the question. If they have not for 2.5 s, and no store is known to be sealed, most gateways can. A cold start seals more than half of the stores and half of the gateways, and its leader waits 11 s before the era begins. Both sides go by the gateways that have registered in the log. Members renew for themselves, so an election still stalls no query. A local cluster has no lease: each name has one locked folder.

A gateway that was started anew along with the members proves nothing of its old process. So one that is also a member never renews a lease, and an empty one counts as sealed only if most members have their logs.

| Turned down | Why |
|---|---|
| Waiting only when most members have lost their logs | A cloned disk has its log |
| No lease, and a start that seals every gateway | One dead gateway would need an operator's word that it is off |
| A lease from the stores alone | Queries would stop with the stores, although serving copies can answer them |
| A lease of a second or two | A short pause of the stores would stop all queries |

**Wrong guesses.** At first one keeper's later era ended a lease for good, so a node on another cluster's disk would have stopped all queries. And a refused connection was taken to show that a keeper was stopped. A firewall, or a keeper that has moved, refuses in the same way. Then the majority was taken only among gateways that are no members, so one added gateway held up a forced start in `RebuildTokensTest`. And a waiver did not excuse a gateway on the waived store's own machine, which `SalvageCommandTest` showed.

**Costs.** Each cold start on several machines takes 11 s more, and needs half of the gateways. Queries stop 10 s after the members have lost both more than half of the stores and half of the gateways. If half of the gateways are also members, losing the stores is enough.

**Why that cannot be had too.** Such members see the same whether the rest of the cluster is down, or serves a second ledger that has acknowledged a write. They must refuse in the second run, and so they do in the first.
