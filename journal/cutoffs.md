# First pages

## The problem

The 20 latest of 60,000 reports, each with a list of its drug's names, took 0.85 s on a copy and 2.2 s from the stores. Taking the 20 first took 7 and 29 ms. The [search from an index's best values](analyses.md) worked only on a copy, for plain rows, and where the join could begin at the sort key.

## Options

| Option | For | Against |
|---|---|---|
| Rewrite the query to take its rows first | No new operator | Right only if no later pattern drops a row, and ties must not be cut |
| Search the index under groups too | Reads almost nothing | Only on a copy, and only from the key |
| A threshold that is learned during the run | Right in any plan, anywhere | The steps before the key still run in full |

The last two were built, and the threshold also runs in a store where the first would be right.

**The threshold** is the key of the last needed group, or distinct row, among those that have come through the whole join. The step that binds the key drops worse rows. Left at that, the whole first batch passes: 8,192 rows, which are 400,000 after the join. So that step sends on twice the needed number of its best rows, and then four times as many each time.

Dropping a row is never needed, which keeps it simple. It waits for 512 rows, so light queries do not meet it. It gives up on long keys, and starts afresh when a run forgets its terms.

**In a store** it must give the same rows on every replica, or another could not take over half way. So the fragment runs twice: to learn the exact threshold, and to apply it.

## What each gains

The script's query, in milliseconds, on two cores of a busy machine:

| | On a copy | From the stores |
|---|---|---|
| Before | 847 | 2,153 |
| The index search, and the threshold at the gateway | 19 | 1,494 |
| A list that is too long to remember is fetched once | | 363 |
| The optimizer knows that, and joins in the store | | about 140, for the same rows under `DISTINCT` |
| The threshold in the store | 8 | 13 |
| Taking the 20 first, by hand | 3 | 10 |

The second row was a surprise. The threshold worked, and the plan fetched one predicate 13 times, once for each batch.

In the heavy workload, `topk-most-read-citing-papers` reads 160,000 entries in place of 1,590,000. Most of that kind's shapes bind their key last, and gain only the sort.

## Not done

- The optimizer does not know of the threshold, so it does not bind the key earlier for its sake.
- If a later pattern may drop rows, the first fragment sends them all: 100 ms here.
- `HAVING`, a sort by one of several aggregates, and a `LIMIT` on groups with no order still make every group.
