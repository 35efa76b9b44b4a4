# Admission

*Superseded by [one scheduler](scheduler.md), which has no lanes, and by [when to shed](shedding.md). Overload is still refused on arrival.*

## The problem

A gateway that accepts everything turns overload into latency for everyone. One that refuses at the
first queue fails the goodput target instead: at 30,000 queries a second, a 50 ms pause queues 1,500
queries, and only one in a thousand may fail. So it has to tell a burst from a surge. An event loop
also hides its queue: when it is behind, requests wait in socket buffers, where nothing times them.

## The first design

Each loop runs at most 96 light queries at once. That bounds one turn of the loop, so sockets are
read promptly and the excess lands in a queue that can be seen. If that queue has not been empty for
500 ms, its room shrinks to what the loop has lately finished in 20 ms. Clients take turns and
share the room. A query that is over 500 ms old gives up its place, up to 192 of them, so that a
stalled store does not block the rest. Writes, loads and queries predicted to take over 100 ms have
their own lanes. The numbers are first choices; only the policy below was compared.

## Refuse on arrival, or expire in the queue

The usual answer (CoDel for servers) queues everyone, and drops those who have waited over 20 ms
while the queue stands, or over 500 ms otherwise. Commit 39e4e84 has both, one on each of two gateways.

Stand-in workload, 1 million edges, no writes, 3,400 connections, four processes on four cores, two
loops a gateway, 10 s runs. Other work shared those cores (load average 90 to 120 on 32 cores), so
only the large differences mean anything. A probe counted as the same client timed the refusals.

| | Closed loop, queries/s | Served of 12,000 offered | Refusal p50 | Refusal p99 | A second client's refusals |
|---|---|---|---|---|---|
| On arrival | 2,690 | 2,362, 2,870 | 11, 9 ms | 69, 49 ms | 0 of 351 |
| Expiring | 3,458 | 3,935, 4,685 | 444, 304 ms | 587, 554 ms | 3 of 386 |

Expiring served more, partly because its gateway was the faster one in the closed loop too. But its
refusals took thirty times as long. The likely cause is that dropping empties the queue, which
brings back the long patience; hysteresis might repair that, and was not tried. Refusing on arrival
won because it is quick by construction. Its p99 is above the 40 ms target here, and has not been
measured on a quiet machine.

A refusal is mostly the kernel's cost: in a profile at 15,000 offered, sending refusals was 13% of
the gateway's CPU (about 17 µs each), and decoding every form 2%. So refusing before the form is
decoded was not worth a second code path.

When writes surge along with queries, they pass through their own lane and take their share. With
5% writes, offering 5,000 and then 12,000 queries a second served 3,175 and then 1,626, while every
write (253 and then 595 a second) succeeded. That is under the 80% target, counted in queries.

## Writes, turns and old waiters

Three changes followed. A write now queues with the queries before it takes its own lane, so a surge
sheds the same share of both. While a lane sheds, it narrows from 96 towards 24 until its 10 ms timer
is on time, since a refusal waits for one turn of the loop. And nobody waits over a second.

Three packed nodes on five shared cores, 3 million edges, 5% writes, 15,000 offered, 8 s after 3 s
of warm-up, one run each:

| | Closed-loop peak | Queries served | Writes served | Refusal p50 | Refusal p99 |
|---|---|---|---|---|---|
| Before | 2,589 | 2,278 | 746 | 18 ms | 53 ms |
| After | 2,401 | 3,021 | 155 | 4 ms | 17 ms |

Serving more than the peak is noise from other work on those cores. The halving above did not recur
at this size, even before the change.

With only the one-second limit, over 1% of a 10 s surge's refusals took that second: they had queued
in its first 500 ms. So a queue that has stood for 200 ms, and holds over 500 ms of work, now sheds
at once. The onset was not measured again.

A cold gateway finishes about 100 queries a second. By that arithmetic, the half second of patience
admits five seconds of work, all of which used to be served. The one-second limit bounds that queue.
But at 2,000 offered to a cold cluster, refusals still take 90 ms at the median and 2.4 s at p99, and
nothing is answered in the first second. The likely cause is parsing and planning on the loop before
they are compiled. Warming up before reporting ready was not tried.

## Queues that nothing saw

On 118 one-core machines at one and a half times capacity, queries timed out and none got a 429. Three
causes were found. None of the cures has been run at that size.

- **Too few connections to fill a lane.** 3,400 connections over 57 gateways are 60 each, and a lane is 96 wide.
  The backlog waited in the clients. A lane whose timer is always late now narrows to 100 ms of work, down to 24.
  This replaced narrowing while shedding. `LaneTest` simulates it.
- **One accept a turn.** Netty's epoll listener reports an accept as a short read, which ends its loop whatever
  `maxMessagesPerRead` says. The fault checker found it; an earlier fix had changed nothing.
- **Slow requests making way for more.** When all were slow for want of CPU, a lane ran three times its width.
  A request must now also be four times older than is usual.

A turn of the loop is now about 4 ms of fibers, and those that wake later queue where a timer can see them. So a
refusal's delay no longer depends on a lane's width.

The next three sections were measured with `bench surge` and `bench run`, one run each: 3 million edges, one gateway, and 8 or 11 processes
on four cores of a busy machine, with the driver on a fifth. There, commit 7cc3ac5 served 89% and 74% of its peak at twice the peak, and 87% and 32% at five times.

## The onset

At five times the peak, refusals took 7 ms at the median but 194 ms at p99. The slow ones were at the start: in
200 ms of patience the queue took every connection that the driver had. Shorter patience would refuse after every
pause. But a pause shows as a dip in the rate of finished requests, and a rise in demand does not. Shedding after 100 ms
without a dip brought that p99 to 21 and 29 ms, but it was 236 ms in a run whose throughput had sagged, and 319 ms under a profiler.

A cold gateway finishes about ten queries in its first second. At 2,000 offered, bounded turns took its refusals
from 2.4 s to 1.3 s at p99; those had waited and expired. With room for only 32 until 100 have finished, it is 75 ms.
Warming up before reporting ready was not tried.

## Clients that retry at once

A refusal is mostly the kernel's work (`send` was 15% of a gateway at five times the peak), so the only saving is
to send fewer. Holding every refusal back would exhaust an open-loop client's connections. Queueing the retries
would reward them. So only a connection that ignores `Retry-After` is held: for 25 ms, and for longer once refusals
outnumber answers ten to one.

That is enough for 425 clients on four cores, and not for 3,000. It may also do harm. An open-loop client that has run out of
connections reuses each at once, and is then held like a retrying one: 1,600 free connections carry about 60,000 refusals a
second, and five times the peak on 32 cores needs 80,000. That run did collapse. The fixed hold is [gone](#surges-on-32-cores).

## One overloaded store

Its queries used to fill the lane, and then everyone was refused. Refusing in the replica would not help when it is
paused, and refusing in the router would lose the fairness between clients. Instead a query that meets a shard whose
replies have all been late for 100 ms moves to a lane for that store. Late is relative to the other shards, so a
cluster that is overloaded everywhere still sheds at the door, where it is cheapest. With every copy of one store stopped for 98 ms in each 100, and
then for 3 s, 22% of queries were refused. The most common shapes that do not need that store had no refusal, and a p99 of 65 to 113 ms.

## Late refusals after a start

In a new cluster's first seconds, some refusals took 3 to 4.4 s. We blamed class loading, but a probe in `Turns` found no
step over 0.2 s and a ready queue of 120 cold fibers, 1.4 s long. The lane's timer stood in that queue on purpose, to
measure it, and also ended the waits; then the refused fiber stood in it again. Now a plain timer ends the waits, and a
fiber that waits for a lane wakes ahead of the queue. By the code, a cold scan also counts as long too early, and its 2 ms
slice is less than a tenth of a slow turn. So long fibers get a third of a loop for its first 10,000 short steps.

Fault seed 1004 for 15 s, four nodes on four cores of a busy machine, one run each: the slowest refusal of a query fell
from 3.1 to 1.3 s, and the slowest scan from 10.0 to 6.0 s. The two changes were not measured apart. On two cores, shared
with the driver, the same load still breaks both the deadline and the limit on refusals.

## A cold gateway took more than it could finish

Six fault seeds on four cores had 1 to 257 queries run into their 10 s deadline. Their histories, counted by the second, showed no stall and
no slow replica. In five, every failure began in the first 15 s of traffic, while a gateway finished 0 to 40 queries a second. It still
ran 96 on each loop, and let more in whenever one moved to a store's lane or looked stuck. They shared the loop, so the median took 5 to 9 s,
and by then none could be refused. Narrowing was switched off for exactly this time, to spare 64 closed-loop clients.

The two aims conflict only if running a request and accepting it are one decision. They are now two:

- **How many run.** A lane starts at 8 (now 4). Each request that ends adds one, or takes one away if it was slow while the loop's timer was late.
  Latency alone would not do, because a far store or a `SERVICE` would close the lane.
- **Who is kept.** A waiter is never refused if the work ahead of it fits in an eighth of its timeout. So 96 clients with the usual five
  minutes are all served, in order, and of clients with ten seconds only a few.

In the first 12 s of seed 2021, the median answer went from 6 to 9.6 s to 0.7 to 2.4 s, and the slowest from over 10 s to 6.5 s, a scan. The price
is refusals from the first second on. Seed 2003 took about 20 s to serve all its traffic, before and after.

Conditional updates had a collapse of their own, which outlasted the cold start by 24 s. Rivals took turns in a lane that never shed, so each turn
went to an update that was about to expire. That lane now refuses by its waiting time. An update too old to be refused keeps its place in the
lane before, so that a new one is refused for it. At first it kept any place, and a review found that heavy and contended updates could then deadlock.

Three more seeds then failed by one request each: a refusal of 3.06 s, and an update and a scan that ran into their deadlines. The first two
were patched with special cases, which [the next section](#where-a-cold-clusters-seconds-go) replaced.

The sixth seed's scans are in [time-slicing](time-slicing.md#scans-in-a-flood).

## Where a cold cluster's seconds go

With nine nodes on four cores, a gateway's loop was always runnable in the first five seconds, and got a ninth of a core. Compilers took 35% of
the machine. Loading classes and linking lambdas was about an eighth of the loops' samples, so an AOT cache, which holds no compiled code in JDK 25,
was not built. Traces of the slowest requests showed five causes:

| Cause | Change | Removed |
|---|---|---|
| Places were promised on the best rate of the last 200 ms. When that fell, waiters that could not be refused stood for 5 s. | A measured rate is trusted for 150 ms. Beyond that a loop promises only four a second. Other waits end after 0.7 s, less the loop's lateness. | The rules for a loop's first 100 requests |
| A request waited out the whole ready queue at each of its steps. | The eldest fiber goes first. | Hurrying an update that holds a turn |
| A scan counted as long after 500 ms on the clock, most of it spent without a core. | Fibers are charged processor time, once past 5 ms. | A cold loop's larger share for long fibers |
| First attempts take no turn, and spoiled five or more attempts of the update that held it. | Its new rivals are refused once it has used an eighth of its timeout. | |
| Optimizing compilers ran for code that was barely warm, and refusals were interpreted. | Six times the thresholds; 500 HTTP requests before a gateway listens. | |

Lanes also start at 4. In five alternating pairs on four cores, the slowest small request then took 2.4 to 3.2 s against 3.3 to 3.9 s.

The checker's first 12 s, on five seeds: the median start, and the worst, in seconds. The machine was busy, and its speed drifted about twofold.
The changes were not measured apart.

| | Starts | Median answer | Slowest but scans and loads | Slowest answer | Slowest refusal |
|---|---|---|---|---|---|
| 9 nodes, 4 cores, before | 5 | 1.0, 1.4 | 4.8, 5.4 | 4.8, 5.4 | 1.1, 1.2 |
| After | 10 | 0.3, 0.7 | 2.5, 3.2 | 3.4, 5.8 | 1.2, 1.7 |
| 3 nodes, 2 cores, before | 5 | 1.4, 1.6 | 6.4, 7.8 | 6.4, 7.8 | 1.5, 2.5 |
| After | 10 | 0.7, 1.2 | 3.9, 8.8 | 4.5, 8.8 | 1.8, 4.1 |

With lanes still at 8, one start each: six nodes on two cores went from 13.2 s and seven failures to 6.7 s and none, and 28 nodes on four cores from 7.0 to 4.9 s.

Refusals got no quicker, and their worst is worse. On two cores two of the ten starts broke the checker's 3 s, as did one of ten with lanes at 8.
The checker is starved there too: in one traced run it sent one request in a whole second, and timed at 10.7 s a scan for which no gateway logged over 4.2 s.
How much of a late refusal is the gateway's was not measured.

Lowering the compilers' priority did little on four cores (4.6 and 4.7 s, one start each). Turning the optimizer off gave 3.1 s, but gives up the peak.
The higher thresholds gave 2.8 s, and the peak on 32 cores after 140 s was 20,388 against an earlier run's 18,359.
**That one run misled us.** In three alternating runs on 32 cores, with 70 s of warm-up, 0f2222e peaked at 19,898 to 21,469 and loaded 1.36 to 1.62 million triples a second: 1.01 and 0.77
times `first-complete`. With the thresholds raised only in local clusters on eight cores or fewer, 3808263 had 22,013 to 24,374 and 1.89 to 2.25: 1.04 and 1.22 times, on another seed and host.
On four cores the raised ones load faster: 0.44 to 0.58 million in three noisy runs, against 0.34 and 0.37.

## Surges on 32 cores

10 million edges, 72 replica processes, 3,400 connections, seed 7, one run each. Each cell is the share of the peak that was served, and the refusals' p99.

| | Twice the peak | Five times | 3,060 that retry at once |
|---|---|---|---|
| b5df01a, 4 driver threads | 111%, 240 ms | timeouts | 113%, 90 ms |
| Narrowing from 30 ms, no fixed hold, 4 threads, still warming up | 111%, 137 ms | 96%, 1,278 ms | 87%, 46 ms |
| The same with 10 threads | 105%, 26 ms | 67%, 128 ms | 62%, 35 ms |

So the driver was one cause: four threads cannot send 100,000 requests a second on a busy machine. A surge now uses twice as many.

The hold was the other. A connection carries one refusal for each hold, and every admitted request takes a connection away. With a hold of
16 ms, six seconds at 105,000 a second left refusals 0.6 to 3.6 s late at the median. Without it that was 66 ms, from a new driver, and 19,800 a second
were served, of a peak of 23,300. Twenty loops instead of fourteen made it worse (4 to 10 s with the hold), as did narrowing later: both admit more.
We looked for a sign that tells a client who retries at once from a pool that has fallen behind, and found none. Both reuse each connection at once.
So only the rate of refusals is limited now, above what five times the peak needs, and a flooded lane holds fewer requests.

With 8 threads, on seed 23, nothing collapsed, but refusals took 116 and 94 ms at p99. To tell the gateway's share from the driver's, a second run had
a small client of high priority beside the driver. It saw 27 and 28 ms where the driver saw 42 and 83 ([the runs](earlier-runs.md#under-overload)).
So most of the tail at five times the peak is the driver's own wait, for a core or for one of its connections. The only run that met the target at twice the peak differed in three ways: its cluster had been warm for minutes, its driver
had 10 threads, and its lanes narrowed from 30 ms. They now narrow from 150 ms, or 40 in a flood, for fuller packets and fewer refusals when cold.
That choice was not measured by itself. Clients that retry at once are served worse than under the fixed hold: 78% of the peak against 113%, and 61% on three cores.

In a profile on seven cores a refusal cost about 30 µs, half of it in `send` and `recv`. Decoding the form and writing the body were 4 µs, and are now
skipped. Matching raw bytes ahead of Netty's decoder might save 8 more, at the price of a second HTTP parser; it was not built.

Three more ideas did not replace these rules.

- **At least 20 ms between two refusals on a connection** (78f147d). That should cost nothing to a pool whose connections are idle for as long. But on six cores a
  pool at five times the peak had no such slack: its refusals took 5 s at the median. Retrying clients were served no better.
- **5.5 refusals for each answer instead of 7.** Retrying clients got 80% against 81%, and refusals at five times the peak took 215 ms at p99 against 83.
- **The same, without narrowing in a flood.** Retrying clients got 93%, since the lanes held more of them. But the lanes also held the open-loop pool's connections,
  and its refusals took 50 ms at the median and 253 at p99.

The driver now also reports a refusal's time once sent. At five times the peak that was 37 to 39 ms at p99 under all three settings, so the rest is a wait
for a connection or a core. At twice the peak it was 53 ms, so that miss is not explained by the wait to be sent.

## A paused leader

One second's p99 was 111 to 131 ms whenever the ledger's leader was paused, and 14 to 17 ms when it was killed. That ruled out the election. A replica that
had missed a commit's hint asked the leader for it, and tried another member only after 100 + 25 ms. It now does after 25. The 188 ms once seen
after a planner's death, on a shared machine, did not recur on a quiet one (12 and 15 ms).

## Wrong guesses

- That a late loop always means overload. Narrowing refused 64 closed-loop clients on a gateway that was merely
  cold, so it waited for 5,000 finished requests. That was wrong too: see [above](#a-cold-gateway-took-more-than-it-could-finish).
- Two runs of `bench surge` were thrown away: one overlapped other drivers, and in the other, nodes that `bench failover` had
  restarted shared the driver's one core.
- That a store's lane may refuse any query. On a cold cluster some had by then run for three seconds.
- The first fairness rule let a client with nobody waiting in unless the whole queue was four times
  its room. The simulation in `LaneTest` showed a polite client refused just after a flood began,
  while the flood's first half second was still queued. A newcomer waits only one turn of each other
  client, so the rule now counts clients, not requests.
- A narrow lane for heavy queries does not by itself protect light ones. Twenty cross joins were held
  to two running, one per loop, and still took the light median from 2.4 to about 20 ms at 600
  queries a second. A light query waits for the loop many times, and each wait costs one slice of
  the heavy one. Having long fibers sleep 5 ms between slices, in a trial, brought the median to
  about 7 ms and left the p99 near five times its usual value. See [time-slicing](time-slicing.md).

## One budget, and three causes that were elsewhere

Twelve of sixteen independent fault runs had 429s that took over 3 s, or 504s in their place. To make that repeatable, the first seconds of seeds 9503 (four gateway nodes) and 9501
(six nodes at the usual rates) ran on two cores, with the checker. Each row is one run of each and adds to the last, so only large differences mean anything.

| | 9503: late 429s, other failures | 9501 |
|---|---|---|
| 3cd6e8a | 1, 4 | over 300, 34 |
| One budget, and the write gate | 26, 1 | 50, 5 |
| The ledger keeps its leader | 38, 2 | 988, 0 |
| The checker warms its own client | 0, 0 | 44, 0 |

**The late 429s were mostly the checker's.** We had guessed that updates waited in one lane after another. A temporary build put the gateway's own time, and the kernel's time since the request's last byte, into each refusal.
For 25,000 refusals the checker measured 0.7 s at the median and 7.1 s at most, the gateway 0 and 1.3 s, and the kernel 0.1 and 1.6 s. The checker's cold client shares two carrier threads with its proxies, and was seconds behind.
Platform threads for it starved the cluster so that the run could not begin. It now sends 4,000 requests to a dummy server first. On two cores at the usual rates it is still late, by up to 0.5 s.

**The 10 s writes were an election storm.** All of a run's first writes ended at the same moment, after four elections in 9 s. A leader stepped down when no majority replied in 0.65 s, which on starved cores
is ordinary, and each election was slower still. Members now bear silence for eight times the third slowest answer of the last 10 s, up to 2.5 s more. Only answers count, so a dead or cut-off peer adds nothing on a healthy machine.
Each run then had three elections in all, counting the first. The price is a slower hand-over from a paused leader when the machines are also starved.

**The gateway could be late too**, by its code: the first lane took every request for new however long its body had taken, each holder began a new wait, and replicas were called overloaded after 1.5 and 4 s.
Now one second counts from arrival, over lanes, holders and replicas. A request whose body is still coming is screened at its head. After that second nothing refuses it: lanes always take it, a replica that is answering
others is waited for, and any other want of room starts its work again. Uploads and answers that have begun to stream cannot start again.

A replica that refuses by its own queue was not built. A fragment sends a page after 5 ms, so a replica's backlog lies in round trips and sockets, where only the gateway sees it. One rule there replaced the two.

**Conditional updates** were judged after their read, when it was too late. They are now judged on arrival by the patterns in their text (`WriteGate`), which replaced two older rules. Rivals on other gateways needed no message:
while any are left, one commits in each round, and every gateway hears that commit and lets in no more. Claims in the ledger for each key were rejected on paper, since handing one over costs more than losing a round.
Refusing plain writes too while commits were slow was tried. Nothing then timed a commit, and no write was taken for 8 s.

**Slow replicas behind an idle loop.** On 16 cold machines, 46 queries a second for each gateway took 4.7 s and timed out with no refusal, since only a late loop narrowed a lane. A request that has used an eighth of its timeout
now narrows it too, and newcomers that are as impatient are refused while late requests outnumber quick ones. Judging by a fixed time would have closed the lane to `SERVICE`. This was only simulated (`LaneTest`).

Afterwards, three nodes on three cores with 2 million edges, and the driver on a fourth, of a busy machine; one run each. Offered 3,000 a second straight after its load, the cluster failed nothing,
and refused in 14 ms at the median and 1.1 s at p99. At twice its peak of 3,950 it served 107% of that, and refusals took 29 ms at p99.
