# Stars across stores

**Decided:** a gateway lists the subjects that a set of stores share, and each store answers a whole star for all the others. Replicas send equal rows once, with their number.

## The problem

From the stores, the heavy workload took 669 ms of CPU a query, and 11 of 200 runs passed 5 s. Terms were 60% of a profile: finding keys in dictionaries 19%, interning pages 15%, writing them 14%, fingerprints 5%, sending and routing keys 7%. Reading indexes was 6%.

A pattern that two stores may match travelled alone. So a report's IRI crossed the network twice for each pattern on it.

## Options

| Option | Why, or why not |
|---|---|
| Route each subject by the key filters | The subjects must first come to the gateway, which is the cost. |
| Prove that a store which has a subject has all of it | One write that scatters a subject ends the proof. Repeats remain, so stores cannot group. |
| **List the shared subjects** | Chosen. A scattered or repeated subject is just one more entry. The other rows come from one store each, so groups, counts and first rows work as for one store, in any graphs and with any rights. |
| One request that marks shared subjects' rows | It would save a request and a scan of the first pattern, but marked rows cannot pass a store's grouping. The two requests share a packet anyway. |

The first two and the last were weighed, and not built.

The list travels as a Bloom filter of 14 bits a subject. A false positive only takes the slower way, provided that both branches of a run use the same filter. Where the gateway knows the subject, it applies the filter itself.

## What each change gains

These are single runs on four cores of a machine that was loaded to three times its cores, with a cold compiler. Trust only ratios over two. Heavy figures are CPU ms a query at 5 million edges, weighted by traffic.

| Change | Measure | Before | After |
|---|---|---|---|
| Whole stars | The latest 20 of 300,000 reports in two stores, over the same in one | 15 | 2.3 |
| Whole stars, with the cheaper pages below | Heavy's `split` shapes | 401 | 202 |
| Sampling at a product | The [triangles of sites](bugs/baseline-across-stores-multiplies-unrelated-rows.md), ms | 9,000 | 175 to 380 |
| Interning a page's terms together | Share of a profile | 15% | 10% |
| Fingerprints only after a failure, or past 4 MB | The same | 5.1% | 0.6% |
| Dropping repeats by a table, and not by asking earlier stores | The same | 7.5% | 0 |
| Extending a join's index in place | The same | 3.9% | 2.0% |
| All these, with merged rows at the gateway and counted pages | All of heavy | 669, and 11 timeouts | 190 to 300, and none |

The profiles are from before and after all changes, so their shares are of different totals. Counted pages were not measured by themselves.

The stand-in gains nothing that shows: 1.5 ms against 1.3, at 1,390 queries a second against 1,280. Only 2% of its runs have a star that can travel whole, and its profile is flat, with a quarter in the network.

## What is left

Once warm, heavy took 191 ms from the stores and 24 on a copy, in one cluster. That is eight times as much, and the aim was three. No timed run passed 1.6 s, but one cold run in the warm-up passed its 5 s.

- Writing pages is now 22% of the profile, indexes 17%, the gateway's joins 13%, reading pages 10% and finding keys 9%.
- Chains and cycles over edges that stores divide by triple, and not by subject, still bring every edge to the gateway.
- The text of a subject that is only counted still travels, once.
- A small side of a join could go to the stores as a filter, as the shared subjects do.

I guessed that a join whose one side shares no variable with the rows would need its own operator at the gateway. Counted branches removed most of that product first.
