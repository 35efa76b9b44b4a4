# A majority of members that is started anew leaves the old majority answering

Status: open. What should happen is marked as expected to fail in `ReplacedMemberScenesTest`.

- **Found by** the design's own review.
- **How it showed.** Most members were cut off, with a gateway. New processes under their names made a cold start. On real processes of 0.4.0, the old gateway then answered 71 of 71 queries without an acknowledged write.
- **What is fixed.** That case, by [a lease](../read-lease.md): all 68 queries were refused. Members that are replaced one at a time have [generations](../member-generations.md).
- **Fixed since.** A refused connection extended the lease, although a firewall or a keeper that has moved refuses too. Only answers count now: on real processes whose stores had moved, none of 70 queries of the old gateway got an old answer.
- **What is left.** The second ledger is *forced* to start without most stores, or most gateways, which the first still reaches. Or most members are cloned with their latest logs, and most gateways are duplicated along with them.
- **Why no node can tell.** Take a run in which the far side is only down. The old side sees the same in both. It has most members, and most stores or gateways, and must serve. The new side, in turn, sees the same as in a run in which the old side has burnt down, and an operator orders it to go on. Refusing that order would leave no way to recover.
- **The promises.** Crashes, pauses, restarts and partitions do not lead here. It takes a second copy of a running majority.
- **Tests.** `ReplacedMemberScenesTest.norDoesAWholeLedgerThatWasStartedAnewElsewhere` and the next, and `aSecondLedgerWaitsWhileTheFirstMayHaveMostGateways`. `theWritesOfTwoLedgersSurviveAForcedStartBesideTheFirst` tests what is left.
