# A lease for reads

Members that are cut off cannot tell whether the stores are down or have been taken over by a second ledger. The second cannot tell whether the first is dead. So one of them must give up something, and [the first now does](bugs/second-ledger-leaves-the-first-answering.md).

Each member asks every keeper for its promised era once a second (`ReadLease`). Half of the stores renew its lease for 10 s from the question. A cold start seals more than half, and its leader waits 11 s before the era begins. Members renew for themselves, so an election still stalls no query.

A refused connection extends a lease that has not run out. Otherwise stopping the stores would stop queries that serving copies can answer, which the manual promises and tests check. A local cluster has no lease: each name has one locked folder.

| Turned down | Why |
|---|---|
| Waiting only when most members have lost their logs | A cloned disk has its log |
| Having the start seal the gateways | With several roles on a machine, the old gateways have been replaced too |
| A lease of a second or two | A short pause of the stores would stop all queries |

**A wrong guess.** At first one keeper's later era ended a lease for good. A node on another cluster's disk would so have stopped all queries.

**Costs.** Each cold start on several machines takes 11 s more. Queries stop 10 s after more than half of the stores fall silent.
