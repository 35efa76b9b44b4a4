# A burst of heavy queries beside light ones was let in, and timed out

Status: fixed

- **Found by** an independent test that checked a record of clients' requests.
- **How it showed.** 16 clients sent look-ups. Then 60 queries came at once, each 2 s alone, with `timeout=20`. 13 were let in, and all got 504.
- **Cause.** The lane judged waits by the wall time of its last five runs. Beside light queries a heavy one gets a tenth of the time, so runs from a quiet spell are far too short. A trace showed an expected wait of 9.8 s for the seventh waiter, while the first two runs had not ended after 20 s.
- **Fix**, of the queue. Heavy queries report their processor time, on the gateway and on replicas, to their lane. When a waiter is 0.6 s old, and may still be refused, `Forecast` compares the pace of those that run with the work of the last five. If they are over twice as slow, it plays the queue forward and refuses those that would end late. In the same case 58 get 429 within 0.6 s, and the 2 that never waited get 504. With queries of 0.5 s, 2 are answered and 58 refused; six of those with `timeout=60` are all answered.
- **Wrong guess.** The first plan was to scale the gateway's own processor time by how crowded its loops are. The trace showed 50 ms there for a query of 2 s: the work, and the crowding, were on the replica.
- **Cost.** A slowdown that ends soon after a burst's first 0.6 s can have waiters refused that would have ended in time. So can a machine that is short of cores, since a fiber's first half second is counted in processor time and the rest by the clock.
- **The rest.** [The scheduler](../scheduler.md) replaced `Forecast`, and judged only on arrival. So a new shape that needed far more than predicted timed out, and so did queries that light ones slowed later, or that several loops sent to one replica. Waiters and runs are now judged again as they go, by their measured pace: see [late refusals](../late-refusals.md).
- **Tests.** In `LongWorkTest`: `newQueriesThatNeedFarMoreThanPredictedAreRefusedOrEndInTime`, `soAreThoseThatLightOnesSlowOnlyLater`, `aSlowdownThatOnlyTheirPaceShowsSoonGivesQuickRefusals` and `aReplicasPauseRefusesNoneThatHaveTheTime`
