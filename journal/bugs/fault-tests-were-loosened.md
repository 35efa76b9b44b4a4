# Eight fault tests or checkers were made looser during 0.4.0

Status: fixed

- **Found by** a review of 5d7bee32 against 49d115d8.
- **Cause.** Most were changed when the kept log replaced the rebuild, some of them after they had failed.

| Check | What could pass | Now |
|---|---|---|
| The simulation's refused writes | A write that was answered `WRITE_NOT_APPLIED` applied | The excuse is deleted, and the writer fixed |
| The simulation's `Costs` | Excuses lasted the whole storm | One for a missing write ends when no node is left to raise it. Each fence needs a lost entry that names its store. With two whole ledgers, every check of a snapshot was skipped for the rest of the storm; now a ledger may lack only what a later era told, and only while it runs and has not heard of that era |
| `ForcedStarts.startExcused` | A needless fence of another store on a late node | The salvage must also show a lost write to that very store. `ExcusedNodeScenesTest` has the starved start |
| `RandomFaultsTest` | 40 storms for 540; an event had to occur once | 540 storms and 60 under load, on four threads, in 103 s. Each event must occur 18 times. `verify/planted-bugs` takes rules out |
| `LoneWitnessTest` | A key forgotten at a salvage; a write that was only on some disk | The key is repeated, and the write is recovered by a patch |
| `ForcedStarts.goOnWithout` | A broken `ledger-waive` | Only the refusal that names a missing node is accepted |
| `CopyDifferentialTest` | A wrong answer that was not from the copy | Every answer is compared, and the tries are bounded |
| `ManyRelaysTest` | Relays passed every request for links to the members | The old assertion is back |

**The relays had lost the ability,** since a replica now also needs to know what its store holds, which the feed does not say. From level 2 a relay again gives recent links from its own feed, and asks the members what all stores hold, in one request that all who ask share. Cost: up to 128 KiB for each shard on a relay.

`startExcused` still discards without trying a plain `salvage`, which would load a write that was never acknowledged into a store that has served without it.

## Cases that had lost their names

| At 49d115d8 | Now |
|---|---|
| `ReplicasTest`: two cases on silence | That judgement [went to the connection](busy-replica-taken-for-gone.md): `busyReplicasAreWaitedFor` and `everyRowComesOnceThoughReplicasDieOrPauseInTurn` |
| `ReplicasTest`: three on congested and swamped shards | They tested methods that permits replaced. `OverloadedStoreTest` and `aYoungQueryIsRefusedForACongestedStore` test the refusals |
| `LaggardsTest`: patience after a stall | No patience is learned any more: spare voters are asked after a fixed 60 ms |
| `LedgerFaultsTest`: three members, five members, a member that missed a rebuild, a missed replica, an override, many names | The cases with those subjects in `raft/ColdStartsTest` |
| `LedgerFaultsTest`: three in which readers or replicas disbelieve a ledger that has lost data, and one in which a lost majority waits | The ledger now takes its log back from the stores: `readersLoseNothingThatTheySawWhenEveryMembersDiskGoesBack`, `aMajorityThatIsWipedBesideARunningLeaderLosesNothing`, `theSameCopyPutBackTwiceGivesNoVersionTwice` |
| `ChangesInAWaiverTest` | It again drains a healthy store's node, which a waiver now allows, and checks that a refused `add-store` leaves no node |
