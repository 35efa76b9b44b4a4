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

Still wider than the promises: an excuse lasts from an episode's start until every node is ready, though a majority may be back earlier; a node that is only slowed counts as lost; and most requests count as needing every store.

## Runs

On three packed nodes and four cores, none had a wrong answer. One went from 0.4.0 to level 2 with all features, amid a dropped store, a crash of all nodes and 15 splits.

That run showed a mistake of the checker's: `promote` names the version of the last write, and a later split has a higher one. Such a version is now held only against writes.

Eleven bugs of `verify/planted-bugs` test the features and excuses, in two runs. All were caught, and so were the four that the storms must catch.
