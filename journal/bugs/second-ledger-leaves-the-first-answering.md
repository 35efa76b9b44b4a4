# A majority of members that is started anew leaves the old majority answering

Status: open

- **Found by** the design's own review.
- **How it shows.** Most members are cut off, with a gateway, and still reach each other. An operator starts new processes under their names on other machines, which make a cold start. The old gateway then answers from its cache or copy without later writes, and accepts revoked tokens. If the old members reach the stores, the two ledgers end each other's eras in turn.
- **What is fixed.** Members that are replaced one at a time, which is all that `cluster replace` allows: see [member generations](../member-generations.md).
- **Why no node can tell.** The old side sees just what it would if all stores were down, when queries must go on. The new side sees just what it would if the old members had lost their disks, when the ledger must recover by itself.
- **The promises.** Crashes, pauses, restarts and partitions do not lead here. It takes a second copy of a running majority.
- **What would close it.** A lease from half of the stores, which a cold start waits out. It rests on the rates of clocks, and stops all queries whenever over half of the stores are down, which other fault tests forbid. It was not tried.
- **Test.** `ReplacedMemberScenesTest.norDoesAWholeLedgerThatWasStartedAnewElsewhere`, expected to fail.
