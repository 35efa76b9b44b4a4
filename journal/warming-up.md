# Warming up on real queries

## The problem

At half its peak, a restarted local cluster refused about 93,000 queries, and a first start 190,000. A gateway on a machine of its own stayed away for a minute, for a rehearsal on a made-up cluster inside its process, and still refused 3,200.
Replaying 40,000 real queries from outside, before any traffic, left none refused. The AOT cache alone left 34,000 of 44,000, since it holds no compiled code, and C1 alone never reached the rate.

## Where a replay runs

| Option | Why not, or why |
|---|---|
| A flag on each request, tested wherever something is counted, kept or learned | About a dozen places, and each new counter would be one more. Worse, the compiler would see only one side of each test, and throw the hottest methods away at the first real query. |
| Calling the engine directly | HTTP, TLS, routing, admission and the result formats are half of a light query, and would stay cold. |
| **A second set of the parts, on a loopback port** | The code is the same and the objects are not, so nothing can leak into a count. It asks for a secret that never leaves the process. |

The price is that the real learner plans each shape at its first real query.

## What is kept

A text may quote anything that its caller could read, also where the query names no predicate of that store. So the rule goes by the caller's rights, and not by what the query read. A cluster with a `--no-copy` store whose clients all read everything keeps no texts, and warms up on made-up ones.

The first version took the stores that a sample may name from `Layout.allStores`, which includes dropped ones. The test that drops a store caught it.

With no history, queries are made up from 256 triples of each large predicate, by the namespaces of their ends. That replaces the made-up cluster, and runs on the real copy. It does not warm the path of a write, which the rehearsal did.

## Figures

`bench restart` at 10 million edges and 3,300 queries a second with 5% writes, which is half the peak of 0.5.0. Three nodes and the driver shared four cores of a busy machine.

| | Ready after | Refused of 49,000 |
|---|---|---|
| A killed gateway, two runs | 19.3 s | 0 and 0 |
| The whole cluster, with 12 s of replay, two runs | 20.4 and 21.6 s | 0 and 3,045 |

So a gateway that starts with its cluster now replays until 28 s.

**A first start misses its target.** 35 s after the load, 3,700 to 6,300 of 49,000 were refused, all in the first four seconds. Made-up queries leave 500 real shapes to be parsed and planned, and the path of a write cold, and the driver was as cold on the same cores. Lower thresholds for the optimising compiler did not help.

On a host so busy that everything took 2.5 times as long, the three cases refused 6,200, 10,600 and 13,800.

## Text indexes

An index has ids, which mean something only in one dictionary, and the copy is saved at other times than an index changes. Saving both in step would have tied the two together. Each saved segment has a fingerprint of its ids with their terms instead, and is checked against the dictionary that was opened. Whatever is then missing is indexed, so a lost, old or damaged file takes the same path as a new write.

Mapping the saved files would have spared a copy. But a file that is damaged or cut short while it is mapped would give wrong answers or end the process, so they are unpacked and checked, and the mapped files are deleted as before.

## Views

After a restart the sample says which partitions to fill. After a load, a view refills those that had been read. A refilled partition that nobody reads is not refilled again, so a stream of loads at most doubles the fills. Such a fill neither earns nor costs its view any credit: charging it would have dropped views for a guess that they did not make.
