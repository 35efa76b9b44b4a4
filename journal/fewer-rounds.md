# Fewer rounds

**The problem.** With [store tables](store-tables.md), a simulation of 240 machines had a p99 of 60 to 70 ms against a target of 40. The slowest stand-in queries made eleven rounds or more, and a round there takes 3 to 4 ms.

**Decided:** a store reads a path ahead, and the gateway prices a round by the round trip that it measures. It also prefers holders that have lately been quick.

## What the slow queries did

I logged each request of 18,000 runs: the stand-in at 10 million edges, seed 7, in the 113 shards of 6 billion, with tables. Of the runs with six rounds or more:

| Cause | Example |
|---|---|
| A path, at one round a level. It was over half of them. | `skos:broader*` took five rounds, all to one part. A larger hierarchy is deeper. |
| Steps that needed nothing of each other, one after another | Labels and descriptions of keys that were known two rounds before. A step left early only if the estimates promised at most 24 keys in vain, and never if they had collapsed below 0.3 rows. |
| Avoiding a list | A list of 240 entries was announced, which costs a round. One of 960 sent scouts, which take 10 to 30. |

## What it gains

The same trace afterwards. "2 ms" is the same machine, with the gateway told that a round trip takes so long.

| | Mean rounds | p95 | p99 | Requests | Keys | Entries |
|---|---|---|---|---|---|---|
| Before | 3.55 | 7 | 13 | 7.3 | 113 | 263 |
| Paths read ahead, and early steps by their real rows | 3.33 | 5 | 22 | 7.3 | 132 | 311 |
| And with rounds priced at 2 ms | 2.84 | 5 | 7 | 6.8 | 154 | 359 |

Each is one run, under a minute after a start, so plans differ between them. In the second, one shape of 1% of the traffic sent scouts in most of its runs, and that alone is its p99. The price of fewer rounds is a third more keys and entries, which are microseconds beside a round of milliseconds.

## Options for paths

| Option | Why, or why not |
|---|---|
| Plan the whole path for a part | The planner often cannot prove that one store has it: `skos:broader` is in four, and only each node's namespace tells which. With one shard in each store, those paths still ran at the gateway. Such a fragment also means nothing to a shard, so a lost holder would end a streamed answer. |
| Ask the store which nodes come next, and then ask for those as usual | It needs no proof, but takes two rounds. |
| **Take the edges, and route each node afterwards** | Chosen. The router's own proofs say which nodes need no other store. If anything fails, the answer is dropped and the plain way follows, so no failure is new. |

The first two were weighed, and not built.

## Options for independent steps

A larger constant in the planner would cost one machine CPU time for nothing, and would still trust the estimates. So the plan names the earliest stage that has a step's keys, and the run decides by the rows in hand.

Feeding one early step's answer to the next, as a dataflow, was not built. By the trace it would save a round in about one query of a hundred. Joins of different subjects inside a part were not built either: with one shard in each store, where they already happen, the mean was 3.5 rounds too.

## Choosing and hedging holders

A second simulation, with hosts that stall as the real ones did, gave the rounds less weight than the stalls. It credited up to 15 ms of the p99 to two things: choosing between two holders by their recent time, and a larger budget for hedges. Both were built, and neither can be measured on one machine.

Reading that code for it showed [a fault that only a slow network has](bugs/seldom-asked-node-makes-others-slow.md).

## Turning to a mirror

With tables, [`thrash` had turned to a mirror late](store-tables.md#the-scenarios). The code showed two causes. A request tried three holders, which took 46 ms, and then a fourth replica that nothing had yet found silent. And a store counted as slow only once each holder did, though they were asked one after another.

Now two silent holders send a mirrored part's requests to the mirror, and the part has one typical time for all its holders. My first version trusted the store again at its next answer. A log of each call showed that a store which runs for 5 ms in every 50 then lost one query in six to another try. So a store that relapses is left for half a second.

| `thrash` with `copies=off` | p99 before the pauses, ms | In them | In the last 30 s of slowness | Targets met |
|---|---|---|---|---|
| Before, at 300 a second | 73 | 94 | 155 | 13 of 14 |
| The first version, at 300 | 30 | 57 | 195 | 12 |
| As built, at 150 | 45 | 66 | 253 | 13 |

**These runs show no gain, and could not have shown a small one.** The machine's load was 55 to 130 on 32 cores, and the calm p99 alone varied from 30 to 73. Only unit tests show that the rules work as meant. The tail beside the slow store is not traced, nor is the miss of `staleness`. Both need an idle machine, and a run with `--table-memory 0` beside them.

## CPU time

The target was half of 0.5.0's CPU time with `copies=off`. **It is [unchanged](earlier-figures.md#light-queries-from-the-stores).** Of 1.8 ms a query at 1,500 a second, the writes take 0.7. This is a profile of the rest, on three nodes that each hold every shard:

| Stage | Share, % |
|---|---|
| HTTP, JSON, event loops and the kernel | 22 |
| Snapshots, other messages, and idle shards' upkeep | 16 |
| In the stores: look-ups | 9 |
| In the stores: opening a fragment, reading keys, writing pages | 16 |
| In the gateway: routing, calls, reading pages, joining them | 14 |
| In the gateway: other operators, and fibers | 7 |
| Planning and learning | 8 |
| Collector and compiler | 8 |

**The floor.** The fourth and fifth rows are the direct price of asking stores: 0.33 ms, or 47 µs for each of seven requests. Without them a query would still take 1.5 ms, and the same cluster takes 1.08 on a copy. So at this rate, no design of requests reaches 0.9. Writes and snapshots would have to cost less too, as they do at higher rates.

No method has over 2.1% of the profile, and a query allocates about 76 KB. The two dearest methods look up a series of terms, and wait for memory. They now follow fewer pointers, and a store finds a recurring fragment without its cache's bookkeeping. Together those had 5% of the profile, which is less than the runs differ by. Fewer rounds saved no CPU time that shows either, since the requests stay.
