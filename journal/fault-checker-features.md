# The fault checker's features and excuses

`hindsight faults` never tried what 0.4.0 added, and most bugs of that release lay there.

## Decisions

- **Features are asked for,** with `--features`. A seed that was recorded earlier must keep its workload.
- **One model judges nearly all.** A search, a group's count and sum, and a patch are sums of writes' effects, so the same replay checks them, at any version and for any token. A standby, a promoted cluster and a restore to a time are judged as backups are.
- **Rankings, `MIN` and `MAX` are no such sums.** Each is asked again of the stores at the same version. A bug that views and stores share would pass.
- **The standby is compared while its follower is killed,** since it never stands still otherwise.
- **Splits need a fault of their own.** The cluster splits only while every voter serves, and faults follow each other too closely. The first run had every split after its end.

## Excuses

`Excuses` now has each, with its promise.

| Was | Is |
|---|---|
| A `surge` excused every failure | Nothing but 429. On 0.4.0's nodes, 74 queries then failed the run with 504; on 96b7fb52 none did |
| A split of a shard excused a refused load | Gone, since the manual no longer allows it |
| A split of the network excused every failure | A side that has every majority must serve |
| A 429 on any gateway excused a failed backup | Only one on its gateway, in the words of its error |
| After a revocation in doubt, a token could end and work again | Its first 401 is final |
| The change stream's internal errors were tried again in silence | They fail the run |
| An outage, and a hit on a gateway, excused failures from an episode's start until every node was ready | An outage begins with the fault that takes a majority. Each ends 10 s after a majority, or that gateway, is ready, if the episode has not ended before |
| A node under `delay` or `clock` counted as lost | If a majority needs it, a request may only run out of time |
| Most requests counted as needing every store, even one that only `--features rollbacks` writes to | `Needs` gives each query its stores, and each write that has no receipt |

The 10 s are what the checker already gave a cluster to notice a fault. A write with a receipt still counts as needing every store that the run writes entries to, since the history does not say where its receipt went. A gateway that is only slowed still counts as hit.

The first run with these excuses, seed 5301 with one replica for each store, found a bug: a write to a healthy store was refused because writes to that store and a dead one had failed.

## Runs

On three packed nodes and four cores, none had a wrong answer. One went from 0.4.0 to level 2 with all features, amid a dropped store, a crash of all nodes and 15 splits.

That run showed a mistake of the checker's: `promote` names the version of the last write, and a later split has a higher one. Such a version is now held only against writes.

Eleven bugs of `verify/planted-bugs` test the features and excuses, in two runs. All were caught, and so were the four that the storms must catch.
