# Simulating the kept log

The models of the kept log are small, and leave out shards, mirrors, staged writes and nodes with several stores. The simulation before this one drove a copy of the member, with a ledger of one process.

The package `simulation`, in the tests of `store/replica`, runs whole clusters in virtual time, on one thread, from a seed.

| Real | Stand-in |
|---|---|
| `Member`, with its leader, cold start and machine | Raft: a small one with elections, slow deposed leaders, uncommitted tails and snapshots |
| `Keeper` and its journal | Files in memory. Any change or sync can fail, and a power cut tears what was not synced |
| `Replica`, `Admission`, `Provenance`, `CommonPast`, `Disposal` | A shard's folder, and `Hosting` and `HostedShard`, which block and are copied by hand |
| `Committer`, `CommandSender`, `ReadRound` | The gateway's gate and tokens, relays, loads, and the export of a salvage |

Jimfs was not used, since it can neither fail a sync nor lose a write.

## What is checked

Each era's log is replayed from the cluster's first entry, beside the members, and answers are held against that.

- One history is executed, and a member's state equals the replay byte for byte.
- The keepers' disks are read when an entry is executed, applied or acknowledged: always in a scene, and one time in twenty in a storm.
- Every read is fresh, and every replica's answer is exactly its shard at that version.
- No acknowledged write is lost, unless its store is out of service and a salvage is shown its log. None applies twice, and no refused one applies.
- No revoked token works, and no store is fenced beside an intact ledger.
- Once the faults end, everything serves within two minutes. The operator helps only after a forced start, or to mend a stale `cluster.json`.
- Nothing throws but the project's own failures. The flight recorder shows also what a future swallows.

`Costs` has the excuses. `RandomFaultsTest` runs 40 storms on twelve layouts; `-Dseeds=N -Dseed=FIRST` runs others. The 143 scenes are the models' traces, and the losses of the earlier design.

## What it found

| Bug | Found by | Fix | Scene |
|---|---|---|---|
| A forced start adopts an old log's tail, which takes versions that a later era gave to other writes. A mirror, or a store whose fence ended without a load, answered with the wrong write | Reading | `CommonPast` compares a folder's commits with the ledger's, by id | `aMirrorGivesUpACommit…`, `soDoesAStore…` |
| In the same way, another write confirmed a lost one, which was acknowledged | Reading | A write is confirmed only in its own history | `aWriteIsNotConfirmedByAnother…` |
| That tail ran a write which the later era had refused. The gateway had begun a new round, so it applied twice | Seed 3331 | Without a key, the outcome is unknown | `aWriteWhoseRefusalWasLeftBehind…` |
| A node handed a store over in a lost branch, and went on keeping for another. The store rejoined unfenced, without acknowledged writes | Reading | Entries count for the stores that a node keeps in either log | `soIsOneWhoseFormerKeeper…` |
| A wiped keeper came over for another store. After a second forced start it vouched for the waived one | Reading | The log records where each waiver began | `keepersThatCameOver…` |
| Only one member took a forced start. A later plain restart adopted it, and dropped all that an intact ledger had executed since | Reading | A history that has had no leader does not outrank one that has | `otherwiseItDoesNotUndo…` |
| Such a start then needed an operator, long after | Seeds 1897, 2014, 2245 | It is forgotten once a later era has passed it | `aForcedStartThatOnlyOneMemberTook…` |
| With a stale `cluster.json`, an empty ledger beside retired keepers served an empty cluster | Reading, after seed 155 | A cluster with a retired keeper is not new | `anEmptyLedgerDoesNotStartAnew…` |
| A node deleted a dropped store before its keeper had the drop | Reading | It waits for its keeper | `aStoreThatWasDroppedInALostBranch…` |
| So did a node that had only a further shard of it | Seed 32559 | See [dropped stores](#dropped-stores) | `soDoesItsShard…` |
| A store that a new cluster waived before it had ever run was fenced for its empty keepers | Seed 11169 | Its first keepers may be empty | `aStoreThatANewClusterWaived…` |
| A log was damaged where it was set aside, so each salvage was followed by a new fence | Seeds 32121, 32224 | A salvage reports that, and also covers each fence's own entry | `SalvageTest.aLogThatIsDamaged…` |

Each scene failed before its fix. The first 1,600 storms met none of these bugs, each of which needs three or more faults in one order. Storms now also aim at interrupted starts and at old tails.

| Seeds | Commit | Failed |
|---|---|---|
| 30,000 to 32,999 | Before 0eb3c5da | 32121, 32224, 32559, and one in which a writer with an old catalog threw and caught an unexpected exception |
| 40,000 to 42,999 | 0eb3c5da, with the fix of 3f38edf0 | None |
| 46,000 to 48,999 | 39ede27e, without the changes to bunches and images that came just before it | None |
| 32559, and 40,000 to 42,999 | 39ede27e | 42584 |
| 700,000 to 702,999, and the first 750 under load too | e516b3ce | None |
| 801,000 to 803,999, a tenth under load, with narrower excuses | 7dfceae7 | [803495](bugs/forced-start-ignores-a-replica-that-is-ahead.md). A first try had stopped at 803053, where the checker did not know that a key ends with its dropped stores |
| 901,000 to 903,999, a tenth under load | 20f65651 | None |

One storm in seven drops a store. In 42584 a keeper had not synced the move of a log to `aside/`. The simulated operator, who reads what a power cut would leave, salvaged without that log. A real keeper repeats the move when it starts, and now syncs it too.

## Dropped stores

A drop is a change of keepers like any other, complete once a majority of the former ones hold it. They are sent the log until then, so a store that comes back frees its disks.
But they may be gone for good, so this change blocks neither adding the store again nor removing a node. `KeeperMembership.unheld` lists the shards meanwhile, and `DropBarrier` answers by that.

A barrier for the store would not do: once it is added again, its new keepers would pass it, and a forced start that leaves both entries behind hears the old ones. So such folders stay until an operator removes them, and so do their mirrors'.

## A second reading

| What | Verdict |
|---|---|
| `KeeperMetadata.alsoKeeping` | It only adds fences |
| `KeeperMembership.waivedIn` | Stricter than K7. It orders histories by name, so keepers that came over to a sibling with a lower name may still vouch. That takes a fork, and the missing keeper fences the store when it returns. No scene has it |
| `Candidates.hasHadALeader` | It asks for an operator more often |
| `Candidates.isAborted` | An exception to K11's "never candidates again". The start is the one that would be made if those members were wiped, and a replica node that knows the history prevents it |
| `Costs` | Too loose: after any operator's order, one member's lost disk counted as a lost ledger. Now a cold start must follow before it has caught up |
| The excuses of reads for a fork and for `--without` | They last the whole storm, where the design ends them once the branches meet. The final check for lost writes has neither |
| The operator | It chooses a history whenever asked after a forced start, so a needless request would pass. After a fork it restarts gateways, which the manual did not ask for |

## What remains

Both need a forced start, and a loss of the ledger's data. Both have since been fixed: [the first](bugs/refused-write-applies-after-forced-start.md), and [the second](bugs/discard-keeps-a-version-given-twice.md).

- A refusal is an entry, and can be left behind like any other. If the ledger is lost, and a later forced start adopts the tail that was lost with it, a write that was answered `WRITE_NOT_APPLIED` may apply, once.
  Five of 700 storms met this, and exactly this is now excused. No disk tells that tail from an acknowledged one.
  So the forced start must run it, and only the gateway could help, by saying less. To doubt refusals of a later era is not enough, since a deposed leader's tail can be adopted too.
  It would have to doubt each one that follows an election, on an intact ledger as well. To wait until the write's stores hold the refusal fails when those are the ones waived. The manual lists this cost.
- `CommonPast` has no id for a commit that a folder has only as flushed data. A mirror then refills. A store's own copy is kept, which is wrong only if that version was given twice and the fence ended without a load.

## With a rule taken out

Each of 87 edits took one rule out of the real code. With the first 122 scenes, eleven went unnoticed; they are marked *. A scene or a unit test now fails for every one.

| Rule | Taken out | What fails |
|---|---|---|
| K1 | The keeper's sync; the unsettled entries of an image | Executed before it was held; the state differs from the replay |
| K2 | Settling; half of the stores; a majority of keepers; the layout before the entry; a change ends its entry* | Executed before it was held |
| K2 | A restarted member's barrier* | A stale read |
| K3 | Telling a majority of members | A stale read |
| K3 | The wait before an acknowledgement; its part for shards | Acknowledged before it was on disk |
| K3 | Holding before a delivery, or a fetch | Applied before it was held |
| K3 | The barrier, in the leader and in the replica | A batch is dropped too soon |
| K4 | Refusing a write to a dead store; doubting the refusal of a second copy* | The wrong outcome |
| K5 | The seal; the keeper's refusal* | The old ledger writes |
| K5 | Unique eras | Two entries at one position |
| K5 | Starting again at a higher promise, or another history | The ledger runs on |
| K6 | More than half; the first layout; the last; unknown nodes | It serves without a write |
| K7 | Doubting restarted, retired and empty keepers; a wiped one until it has caught up*; both conditions of a new cluster | It serves without a write, or counts too soon |
| K8 | Era before index; the member's log contains the keeper's | Two histories |
| K8 | Matching entries; the era's first entry* | Executed before it was held |
| K8 | Fencing for a settled entry*; the gateway's check of its position* | `KeeperLogTest`; `ReadRoundTest` |
| K8 | Fencing only for entries that name the store | A needless fence |
| K9 | The naming of the era; catching up | The old ledger writes; it serves without a write |
| K9 | Catching up first; one change at a time; the old majority; the new; keeping until the end; ignoring a late word to retire* | A change goes ahead, or never completes; a keeper deletes its log |
| K10 | Only the silent; all the fenced; never all; all the unheard; a majority despite `--without`; each layout | The start is forced, or the store rejoins |
| K10 | Waived stores do not count; skipping versions; skipping eras | It never serves; an era is not passed |
| K10 | Ending tokens, and root tokens | A revoked token works |
| K10 | Refusing writes, reads and new homes | A store that is out of service is used |
| K11 | A replica answers only its history; a keeper never goes back*; `CommonPast` | A wrong answer; a history is forgotten |
| K11 | Fencing at all; for unsettled entries; for stores that were not waived; for empty keepers; setting the tail aside | A store is not fenced; a log is deleted |
| K11 | Sealing a waived store; hearing it; in each layout; sending it nothing before* | It rejoins without a write |
| K11 | Replacing every history; replaced logs are no candidates; two left; executed entries | It never serves, or swaps branches |
| K12 | The fence lasts until the load; replacing a minority | A store is served empty, or stays fenced |
| I3 | Incarnations; a repair is a start; handing over while recovering; links | A shard never recovers; a wrong answer |
| I4 | Suspect starts; all of three members | Two entries at one position; it starts too soon |
| I5 | Keeping commits, and their data, until they are applied | A wrong answer; a shard never recovers |

On e516b3ce, 36 such edits were written anew, at least one for each of K1 to K12. A scene failed for 35. The other had the keeper match entries by index alone, which the leader's own match hides. `aKeeperTakesNoEntryThatFollows…` now fails for it.

## Wrong guesses

- The check for swallowed exceptions first used a `RecordingStream`, which delivered no event, and so passed. A planted `NullPointerException` showed that. It now reads a dump, and fails if that is empty.
- A scene's "long tail" of 100 writes was four entries, since a gateway has four bunches open. The scene passed, and proved nothing until its rule was taken out.
- The simulated operator at first salvaged with no keeper running, and discarded writes that every replica had flushed. Three seeds failed for that. The command does neither unasked.
- Two more seeds failed for faults of the simulation. In 11079 the operator picked among eight histories at random, and never the right one. In 12980 the check of one history kept a branch that had since been renamed.
- `CommonPast` at first stopped at the last commit that matched. In seed 22508 a write that was sent again had one version and one predecessor in both branches, after different writes.
