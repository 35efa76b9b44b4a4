# Placement and forwarding

*Superseded for extracts and their sizes by [swapping tables](swapping-tables.md) and [large copies](large-copies.md).*

## The problem

At 300 million edges everything, merged, is 3.8 GB, and a 4 GB gateway has room for under half. With "all or nothing" it held nothing. The best single copy of half the
graph that the packer finds covers only 62% of the stand-in's queries, so gateways must hold different things, and pass queries to each other.

Simulated figures below use the real needs of 30,000 stand-in queries and the catalog of 5 million edges. Groups are packed from those queries and judged on 30,000 others.
"Room" is a gateway's limit over the whole graph. Live runs were on three cores of a busy machine, so only their shares and counts mean much.

## Who learns what

A shape's *needs* are its predicates by store, after the namespace proof. Planners see needs and counts, never shapes or constants.

| Option | Why not, or why |
|---|---|
| Put needs into the statistics log | The log is partitioned by shape, and packing needs all shapes in one place. A forwarded query is logged by its holder, in a class that says nothing of the sender. Not built. |
| Gateways push reports | An idle gateway is a good holder, but has no reason to speak. Not built. |
| A planner asks every gateway, each 8 s | Chosen. One round is one picture, and `/copies` asks the same question. Gateways answer only the first planner that keeps asking, and a planner needs half of them, so there is no election. |

A planner that starts has no history, and needs none: it reads the groups from the catalog, and they stay until fresh traffic beats them.

## Packing

There is no "core" of shapes that go everywhere. A shape that another group covers is still worth a small part of its traffic, for the forwards saved, so busy shapes
are repeated by themselves. The search tries three values of that part, and keeps the groups with the least cost: 1 for a query on its own copy, 1.7 forwarded, 20 on the stores.

| Each step, on top of the last | 24 gateways, room 0.5 | 45, room 0.42 | 45, room 0.3 |
|---|---|---|---|
| Groups one after another, from shapes that recur | 95.8% | 97.3% | 93.8% |
| Shapes that came once count too, as a sample of those to come | 97.4% | 97.2% | 91.6% |
| Two more passes, each group packed again given the others | 97.5% | 97.5% | 95.7% |
| (Not kept: shaking each group, by overfilling and peeling it; 2.5 times the time) | 97.7% | 95.9% | 92.9% |
| Pack all groups and then drop the useless, with stores at 20 and not 12 | 97.3% | 97.5% | 94.9% |
| Fill 92% of the limit, not 85% (judged in-sample, and so a little high) | 97.6% | 97.6% | |
| A path from a known node needs only its own predicate | 99.2% | 99.1% | |

The ups and downs of the first rows came from stopping at the first group that gained little, which the fifth row ended.

**The largest gain was not in the packer.** Even 237 gateways stopped at 98.1%. Listing the largest needs showed 1.4% of the traffic asking for the whole graph:
`?a p* ?b` counted as reading every predicate, to check that `?b` is a node, although no plan starts there unless it is bound. With one copy of everything nobody could see that.
I had tried four changes to the packer before I looked at what it could not place.

At the end: 30 gateways with room 0.58 make 8 groups, with 99.4% on copies and 56% with no forward; 237 with room 0.42 make 16, with 99.6% and 35%. The design's simulation had promised
41 to 54% with no forward, at 2.2 GB or more of 4.1. A search takes 0.4 to 1.5 s, and is skipped for up to 16 rounds while the cost has not risen by 4%.

A holder of a shape runs 1/H of its queries, where H counts the gateways of all groups that cover it, whether they came directly or not. So a group's load is a simple sum, and each
further gateway goes to the busiest. Load is counted in queries: a shape's own cost is not used.

## Sizes

Fitted to extracts of random predicates from 24 stores:

| Model | Error for one store's part |
|---|---|
| 12.5 bytes a triple | 35% |
| 4.4 a triple, 4.1 a subject, 24 a distinct literal, 16 any other distinct object | 17% |
| The same with each store's subjects counted once | 16%; it does not add up by predicate, so it was not used |
| A size for each predicate of each store, fitted to those same extracts | 7% |

Real groups still miss their first estimate by about a tenth, mostly because labels differ in length. Each mistake here was costly, since it ended builds:

- The limit was applied to the sum of the extracts, which is about an eighth more than what they merge into.
- A store's correction was the plain mean over groups, in which a tiny extract weighed as much as a large one. All groups then seemed too large. On 48 real machines that placed everything anew after 26 s.
- The worst group's error shrank the room of all, so that 8 of 11 filled under 80% of the limit. Now the groups' sums are solved together for each predicate's size, and only the group that overshot is packed again.
- After a ledger was rebuilt, its counts were zero and the correction nearly infinite. The fault checker saw 5 MiB of data "not fit".
- A builder that had not yet read the new placement told its peers that it would not build it, and so they extracted too.

## Changing slowly

A better set of groups is only a proposal, and must win on the next round's queries, which it was not packed for. The margin grows with the gateways that would lose their copies, with the copies' size, and during builds.
It must also exceed two standard errors. That last rule changed nothing in a replay of ten minutes of steady traffic; I added it after a live run at 150 queries a second changed groups three times,
which was more likely the unsteady sizes above. In the replay, with the final margins, groups are published at 16 s and never again, at 150 to 10,000 queries a second.

Gateways that are to give up a scope stay listed as its *leavers* until they report the new one, so the old shapes keep their holders through the builds.

## Forwarding

**The holder takes the snapshot.** The starting design sent a version. But under writes the holder seldom has that version yet, so the query would wait for two rounds. Now the sender decides from its last known catalog and waits
for none. Rights are the catch: the sender finds them on that old catalog, and sends a digest of its settings and layout. The holder refuses if its snapshot has another. My first version sent the token's hash, which sign-on made too little.

**Compact rows or finished bytes.** 1,500 real answers, one at a time, over TLS on loopback between two event loops; the loops' CPU time in µs, in the last four of five alternating runs of 30,000:

| | Bytes | Holder | Sender | Both |
|---|---|---|---|---|
| Rows, with each term once and its prefix shared with the last | 988 | 55 to 62 | 69 to 79 | 124 to 141 |
| Finished JSON (`FinishedJson` in 36ea573, measured apart from the gateway) | 17,232 | 78 to 93 | 68 to 84 | 146 to 177 |

Rows win although loopback makes bytes cheap; a one-core machine sends about half as many replies of 15 KB as of 1.5 KB. I had expected rows to be a third of the JSON, not a seventeenth.
They also keep formats out of the holder.

**One message.** An answer of over 4 MiB of terms is given up, and the sender runs the query itself. Paging would need cursors, and would let a slow client hold a place on another machine.
So nothing has left when a holder fails, and an answer cannot be partial.

**A lane of its own.** In the clients' lane, two full gateways would each queue the other's queries behind their own, which wait for the other.

**Silence.** A hedge after a fixed time would run every heavy query twice. A holder that has said nothing for 30 ms is pinged, and given up at 100 ms. A gateway uses two holders of each group, and knows four.

**Trials ran in the wrong place.** A trial replayed a query on whatever the copy covered by then, and told all gateways the verdict under the old class. Now a class of the stores is tried on the stores, and one of the copy
is not tried once the copy has gone. Still open: partly covered queries share the stores' class, although gateways cover different parts, so a lease from one gateway is weaker evidence for another.

## Live

24 gateways that are also the replicas, 2.1 million triples, a limit of 13 MiB (half), 5% writes, every answer checked:

| Run | Result |
|---|---|
| From no history, twice | Over 90% needed no store after 72 s and 112 s; most of that is ten builds sharing three cores. Then about 97.8%, of which 25 to 35 points had no forward. Two or three times, a group overshot and was packed again. No answer was wrong. In the second run, one query of 5,076 ran past 10 s during the builds. |
| Another seed's 500 shapes, with no writes | 67% needed no store at first. New groups came after 18 s, and from the fourth 10 s on it was 95%, then 97.3%. None of 34,000 queries failed, and 719 that were compared with the stores' answers were the same. |
| One gateway paused for 10 s, no writes | The groups stayed, and so did the shares. Two of about 1,000 queries got a 503 for the store whose only replica was on that node. |

The live share is under the simulated one. These groups were made from a few thousand queries, and the last point or two is within the margin that a change needs.
Not run: constants drawn evenly, and stores that share one vocabulary. Placement never sees constants, so the first cannot matter to it.

With a twentieth (6 gateways, 1.3 MB), 6% of queries needed no store and 24% were mixed. Peaks with `copies=off` and with copies, in turn, while the JVMs still warmed: 467, **553**, 567, **581**, 620, **648**, 669.
Against the mean of its neighbours, each run with copies is 1.07, 0.98 and 1.01 times: level.

## From 94% to over 99% on small gateways

On 48 real machines, with room for 0.39 of the graph, only 94.3% of queries needed no store, after three repacks that each left less room. The rest were the p99.
I replayed the planner on the needs of 90,000 to 175,000 real queries and the catalog of 30 million edges. Builds took 12 rounds, and their sizes came from the terms and rows of a real merged copy. That gave the same decline, and at 198 gateways a group that was proposed, found too large and proposed again for ever.

| Each step, on top of the last; 40 gateways, room 0.39, 24,000 queries a round | Real size over planned | Need no store | No forward |
|---|---|---:|---:|
| As it was (on a smaller sample) | 0.95 to 1.35 | 96.1% | 29% |
| Sizes from sampled terms and shared namespaces | 0.96 to 1.05 | 98.2% | 24% |
| A query on the stores costs 60, not 20 | | 98.2% | 24% |
| Two holders are enough for a group, so 16 groups and not 12 | | 98.6% | 30% |
| The end of a path has a namespace proof (and 93% filled) | 0.96 to 1.06 | 99.6% | 25% |
| (That without the sampling) | 0.98 to 1.20 | 99.5%, after a repack | 31% |

With only 2,400 queries a round the last is 99.1%, and there the higher cost alone gained 0.8 points. 198 gateways with room 0.44 get 99.6%, 46% with no forward, and 24 with room 0.5 get 99.6% and 39%.
These are judged on the queries that the rounds were drawn from, so they are a little high. Live, with ten gateways and real merges, nine groups came to 0.91 to 1.04 of their plan, and none was packed again for its size.

**The packer finds the estimate's errors.** A title takes 59 bytes and a number 11, and both were counted as 22, so the packer filled groups with titles. A planner now asks a replica of each store for the sizes of 48 rows' terms of each predicate.
And half of a typical predicate's bytes are names that others have too, so a namespace is a piece of its own. That is too low where stores keep different things in one namespace, and builds then correct it. Filling 95% lost: two groups overshot.

**Again the last gain was outside the packer.** It stopped at 98.6% whatever I changed. The uncovered needs showed 0.76% asking for all 24 stores' labels, at the end of `skos:broader*`, which no gateway could hold.

**Forwards stay at 70 to 75%** at this room. They follow from memory: the simulation's 59% had room for 0.54.

**One vocabulary misses.** In the hostile workload every store has every predicate, so a shape needs much of the graph. Eight gateways with room for half served from copies 30 s after the first query, but only about half of the queries needed no store; the rest were mixed.

## Data that grows

The fault checker (seed 9403) saw a gateway with no copy for 35 s while data outgrew its limit. Reading the code gave three causes. A gateway rested ever longer after builds that did not fit, even once it had a new scope.
It dropped a copy of everything on an estimate, 16 s before any group could exist. And a copy was replaced only at 99%, by one of 92%, however fast it grew.
Now a new scope builds at once, a copy serves until it has a successor or is really too large, and it is replaced at 96%. Each outgrowing in the last minutes leaves the next copies a tenth more room.
The same seed and options then passed, in one run on three cores at 60 reads and 15 writes a second. Groups changed twice in six minutes. The three causes were not tried apart.

**That pass was luck: with the new estimates of size the seed failed again.** The one group outgrew its limit, two builds did not fit, and no other group was published for two minutes.
The first guess was that older builds outvoted the newest in the calibration; a test for that passed without its fix. The cause was on one gateway's disk: a copy of 97.6% of the limit, last written 90 s before the end.
It had no room for a load, so it stopped following its stores, stopped growing, and served on for want of a successor. The planner trusted a served copy's size over any build's, so the group still "fitted".

Now a gateway names a scope that it has outgrown: it ran out of room, and either the next build gave no copy, or builds have followed each other until it rests 4 s between them. The second case is a copy that fits, but has no room for the loads that keep coming;
the same log had seven such builds in a row, and then rests of 32 and 64 s. One such report ends the group, and its pieces then count as at least the limit, so the packer cannot choose it again.
Trusting the larger of a build and the served copy was not built: a gateway that later borrows keeps its old measure for ever, and would end groups that fit.

A new copy is loaded only once queries have let go of the old one, so the two never pass the limit together. The price is that one very long query keeps that gateway without a copy.

## Not built

Where a predicate such as a label is shared with a store that may not be copied, the pattern asks all the stores that it could match in. Reading the copied ones locally would shorten a request, but not save the round,
and would need rows from both sides to be made distinct. The namespace proof already keeps such a store out of most joins.
