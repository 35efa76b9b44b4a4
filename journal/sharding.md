# Splitting and moving shards by their bytes

## The problem

An operator had to choose shard counts before seeing the data, and three full disks once ended a load of 6 billion triples. `split` and `drain` existed, but a split failed every load under way.

## The design

- **No lease.** A lease does not stop a planner that was paused just before it dropped a voter. So each step names the layout's epoch that it was chosen for, and carries the list of moves as it is afterwards (`LayoutChange.Guarded`).
  Any number of drivers is then safe, and "the first planner that answers" only saves work. `drain` takes the same steps. Its notes in the operator's folder are gone, and the cluster finishes the move of a drain that was killed.
- **Fill, not free room.** Free room swings by twice the data, with merges, finished loads' files and kept states. Moves go by shards' bytes over free room plus the replicas' files, and each must lower the fuller disk, so none is undone.
- **Loads are cut in the gateway.** Files that were built for the old shard go through `Extract` and are sent again; later ones are built for the halves. Replicas could have filtered instead, but serving copies and the feed of changes read the same files, and each would have had to.
- **Idle cost.** One small message to each replica node every 5 s, and one from each further planner to those before it. The ledger is asked nothing.

## What the runs showed

Nine replica processes had a tmpfs of 256 MiB each, on three cores of a shared machine. One store began with one shard on three of them. Two clients sent loads of 40,000 triples, which fill up to 8% of such a disk a second, far more than on real machines.
A third checked answers throughout. During splits and moves, the first planner and a random replica were killed in turn. Each row is one run.

| Version | Result |
|---|---|
| A look every 5 s, and a bound of a quarter of the disk | The shard had 39% of the disk when it was seen, and kept states another 34%. There was no room to split. I had counted two copies, and there are three. |
| A bound of a sixth, and a look every 0.5 s while disks grow | Split and moved, then stuck. The ledger put a drop off while a new keeper was dead, and its client tried for 10 s, in which the planner could hold no loads. Shards reached twice their bound. |
| Steps are tried once; a shard past its bound holds loads; a half merges nothing before its rewrite | 4.8 million triples, 863 MiB with replicas, in 486 s: 10 splits, 12 moves, 10 kills. No load or query failed, and all 15,040 answers were right. The longest wait of a load was 141 s. |

The last three changes were not run apart. In that run three splits only evened out disks at 39%, and several rewrites found no room beside other merges and waited a minute. So a split for balance now needs a gain of 30%, and room for one more merge.

With that, `hindsight faults --url` ran for five minutes beside 2.2 million triples of loads, with three kills. Every promise on answers and writes was kept, in 32,902 answers and 7,260 writes; `--url` does not judge availability.
**It failed on another check:** the serving copy, which the data outgrew, was over its limit of 64 MiB in 131 of 278 samples, by 12% or more at worst. Splits were not the cause: see below. The cores also ran a build and its tests: 18 queries timed out, 852 were refused, and three ended as `VERSION_GONE`, perhaps because full disks give old versions up.
One small write ran out of patience with "has moved". It now gets another try after each change of the voters.

One single load of 2 million triples, sent at 80,000 a second, committed whole across a split and the start of two moves. Sent at full speed with a larger heap, its files under way alone took 75% of these small disks before the hold came, and that run was given up.
The hold is now checked before each file, not each run of them; that was not run again.

## What a second look found

Each has a test that failed first.

| Fault | Cause and change |
|---|---|
| The copy over its limit | The limit was not enforced while any load was known to the copy, and one that had found no room stayed known for 30 s. So steady loads kept it off for good, and changes of scope too. Now only a load whose rows are in the tables counts, and each load checks before it adds more. |
| A local cluster on a half-full disk held loads for five minutes | Three replicas on one disk pass a sixth of it only when their halves can no longer fit. Loads now wait only for a split that would fit once passing files are gone. |
| Loads waited 301 s in vain on disks of 384 MiB | Kept states had 151 MiB, which counted as passing. Nodes now report them. |
| A held load kept itself held | Its files kept a split shard on the disk, and it cut them only after the hold. It now cuts them while it waits. |
| One large subject gave 21 shards in 200 s, in the model | Each split left it whole. Splits could also use up the shards' numbers, and their refusal would then stop all moves. |
| A node fetched a split shard again after both halves had left it | A retired shard still names its old nodes. |
| A drain whose copy takes over an hour never ended | The planner gave it up, and the drain began again. They now share one limit. |
| A node could get a replica just after "holds nothing" | The drain's mark did not void steps chosen before it, and a planner finished moves onto a marked node. A refused drain also left its mark, which kept those shards from splitting. |
| A salvage left its store's moves on the list | Only ordinary layout changes pruned it. |
| The feed and rollbacks gave 503 for a second or two at each split | All voters open the halves at once. Both now wait for that, up to 10 s. |
| Of 300 slow readers of one load, 268 were told that the store was unreachable | A replica has 32 scans open. The others now wait their turn in the same way, and then get a 429. |

The first change for the copy was not enough: the same five minutes then had 70 of 278 samples over the limit. The log suggests that ready loads waited behind one that had found no room. Now a copy over its limit stages no further load, and one that also lags discards the ready ones. One run with that had none over.
The three cores were overloaded in both runs, with about 2,600 queries refused and 60 timed out; 2 and then 14 ended as `VERSION_GONE`, which was not traced.

Three runs of four to seven minutes mixed loads, clears, replacements, patches and rollbacks with splits, drains, emptied replicas and a lost ledger. In one, a foreign file filled each disk in turn, and the moves met a paused planner, an emptied target, a dead source, `drain`, `remove-node` and `drop-store`.
The feed gave the next export in all 486 checks and in 126 replays from older ones; one replay was gone by the disk's share. The store whose acknowledged quads were tracked lost none.

## What is left

- Loads spend most of such a run waiting, mainly for the minute that a split shard stays. Moves and rewrites took seconds. The roofline is the load's own speed, about 40 s here; with disks of real size the minute should matter little. That was not run.
- Disks still reach 100% for moments, since merges do not ask for room. They are put off and tried again.
- A shard that has grown past about 40% of its disk, as with sharding off, cannot be split there.
- A split does not ask kept states to give way, and shards are never joined.
- `Uploads` kept transfers in a hash set under a key whose holders changed, so they were never removed, and every node counted as silent after each load. That was found by reading, and fixed.
