# A majority of members that is started anew leaves the old majority answering

Status: open

- **Found by** the design's own review.
- **How it showed.** Most members were cut off, with a gateway. New processes under their names made a cold start. On real processes of 0.4.0, the old gateway then answered 71 of 71 queries without an acknowledged write.
- **What is fixed.** That case, by [a lease](../read-lease.md): all 68 queries were refused. Members that are replaced one at a time have [generations](../member-generations.md).
- **What is left.** The second ledger is *forced* to start without most stores, which the first still reaches. Or a firewall between the old members and the stores answers "connection refused", which looks like stopped stores.
- **Why no node can tell.** Take a run in which the stores on the far side are only down. The old side sees the same in both. It has most members and most stores, and must serve.
- **The promises.** Crashes, pauses, restarts and partitions do not lead here. It takes a second copy of a running majority.
- **Tests.** `ReplacedMemberScenesTest.norDoesAWholeLedgerThatWasStartedAnewElsewhere` and the next. `norOneThatWasForcedToStartOnTheOtherStores` is expected to fail.
