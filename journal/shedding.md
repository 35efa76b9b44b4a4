# When to shed

## The problem

[On 32 cores](goodput.md), refusals began at 80,000 queries a second with five cores idle, and 100,000 were all answered with shedding off. The code showed four causes.

| Cause | Change |
|---|---|
| Queries that wait for a snapshot counted as backlog. A loop that keeps up always has one trip's work there. | That much is taken off, up to 250 ms. What exceeds it has come faster than the loop can work. |
| A fiber that met a pause of 20 ms quadrupled the expected cost of all behind it. | The cost follows 100 ms of work, and no sample counts for over 32 usual ones. |
| A queue that had stood for 0.1 to 1 s was overload. At 90% of the peak, a pause of 120 ms takes longer to drain. | It has 1 to 2 s, and is no overload while it falls at a pace that ends it in 8 s. If demand has risen it has 0.2 s. |
| One refusal in 300 ms kept the limit at 10 ms, and every pause gave one. | Shedding ends when under a sixteenth is refused. |

## Figures

One run each on a shared machine, whose speed varied twofold from second to second. One node of two loops on two cores, 500,000 edges, 5% writes, and the driver on two others. The peak was 6,200 to 8,400.
The node was stopped for 40 ms in each 1.4 s. The four changes were not measured apart, nor on 32 cores.

| | Refused at 5,000 a second | At 6,300 | 256 clients in a closed loop |
|---|---:|---:|---|
| Before | 8.3% | 20% | 4,600, shed |
| Only a queue of over 100 ms is shed (79248060) | 0 | 10% | 7,000, none refused. In another run 3,500, shed. |
| As kept | 0 | 15% | Not run; such a queue is shed |

79248060 lost on paper. 3,400 connections over 22 loops can queue only 40 ms on each. So an overload would wait in the client, and time out there unrefused, [as it once did](admission.md#queues-that-nothing-saw).
A gateway cannot tell that pool from a closed loop. To find a peak, keep under 32 clients for each loop.

## A cold start

Restarted under 6,000 a second, that node failed nothing. But from its 10th to its 30th second it refused nothing either, while answers came seconds late: all the connections were taken, and a new process did not shed.
It now does once a long queue has stood for 4 s. The refusals' p99 went from 2,114 to 80 ms, and again nothing failed. But 142,000 were answered in 40 s, where 179,000 had been. Refusals take time from the compiler; how much of that is noise is not known.

## Commits that fall behind

A gateway got 100 writes and 200 queries a second with `timeout=3`, for 20 s, while one process ran only for an instant now and then.

| Starved | | Answered | Quick 429 or 503 | Failed after over 1 s |
|---|---|---:|---:|---:|
| The replica, 2 s at a time | Writes before | 469 | no 429 | 1,531 got 503, not timed |
| | With `CommitLags` | 72 | 1,909 | 19 |
| The only ledger member, 1 s at a time | Writes before | 32 | no 429 | 1,968 got 503, not timed |
| | With `CommitLags` | 36 | 1,901 | 60 |
| | Queries | 3,302 | 0 | 690 |

A commit's permit lapses after a second, so that a dead store cannot take them all. So that queue never looked long, and the lag has to be known for each store.
Queries still wait for a ledger that is silent for longer than their timeout and quick in between. With stops of 0.5 s and `timeout=5`, nothing failed.

## Five times the peak

56% of the peak was served, and the driver's pool fell seconds behind. In a profile at 35,000 offered, `send`, `recv` and `epoll_wait` were 20% of two cores, or about 11 µs a request.
Decoding was 2.5%, and judging, the fiber and the exception about 1% each. I had guessed that unwinding the exception was dear.

A query takes 250 µs. If a refusal takes the part `r` of that, `(1 - 5r) / (1 - r)` of the peak is left. The kernel alone gives 82%, and 85% needs 9 µs in all.
So a second path for refusals, ahead of the router, would gain about 4% of the CPU and still miss. It was not built.

## The first heavy queries

At a third of the peak, 20 heavy clients had light queries refused for four seconds. The loops got only 33% of the two cores then. Sorts on other threads took 21%, the compiler 16% and the collector 12%.
On one or two cores those sorts now run at a lower priority while long fibers rest, as the compiler and collector already do on a machine of the node's own.
The next run had 1,700 refused in two seconds, against 3,400 in four from another driver. So it is not cured. Before that change, the light p99 of a second settled near 23 ms, from 8 alone.

## Starved queries

`hindsight faults --seed 7101 --writes 400 --duration 35s`, on four cores, had 11 panels get 504 with no fault under way. I guessed at the stores' permits, and traced each wait: no slow request waited for one.
The panels stood for 5 to 9 s in the run queue's two lower levels, one of them 9 s for 63 ms of CPU. Those have a fifth of a busy loop, which itself had a fraction of a core. The loop's gate heeded only the eldest of the two light levels, and the heavy gate counted on a tenth of a core.
Most slow panels also read the stores, since their copy lagged, so they proved heavy when too old to refuse.

| Change | Why |
|---|---|
| A query that is not light is judged by its client's eldest of that size. | Nothing bounded that line. Look-ups are not judged so, which is why [an earlier try](scheduler.md#a-second-look) failed. |
| After a quarter of its timeout, a modest fiber joins a line with the first level's share. | What was let in must end. With a cap of half a second, endless queries take little from light ones. |
| The same for a replica's fragment, and an overdue query asks for whole pages. | With the first two, the slowest panels waited 2 to 4 s for their loop and 5 to 7 s for other things, mostly stores. That build also woke resting fibers late, by a bug. |
| An update is refused if a rival has long waited for its turn. | A conflict shows too late for a refusal, and an update timed out. |

One run each, beside other work that cannot be held equal. At a load average near 90, the run failed 14 queries and a write before these changes. With the first two, no logged panel took 10 s.
With all, at a load average of 30 to 60, it kept every promise, and the slowest panel after the faults took 3.3 s.
With a build and tests on the same four cores, it failed again: two queries of the cold start timed out, and none later. What light queries lose beside heavy ones was not measured.

Heavy queries at four times the capacity, with `cache=off`, had 84 answered and 8 timed out before. The overdue line made those 32 in one run and 17 in another: a query was overdue as soon as it got its permit, and passed its elders.
Its time now counts from the permit, which gave 96 and 7.

`--seed 3 --duration 110s --nodes 5 --gateways 5 --faults kill,pause` still failed on four cores, at a load average of 67: 56 queries, 41 writes and one late 429. All began in the first 25 s of load, when even look-ups waited 9 s for their loop.
That is the known cold start. 21 of the writes got the quick 503 below, after starved replicas had been taken for dead.

## Writes to a dead store, and closed loops

A dead store lags like a slow one, so `CommitLags` refused its writes with 429. They now get 503 once one has failed. In the 3 s until then, 52 of 62 with `timeout=2` still got 429.

On two loops, 200 clients in a closed loop had none of 147,000 look-ups refused. With queries of 0.4 ms they were shed, and had 4,800 a second answered, as many as 48 clients that were not.

## Known issues that no rule can fix

A refusal must come within a second, so it can use only what is known by then.

- `LongWorkTest` wants at most two of 22 unknown queries let in, and in another case all of seven that look the same and have less time.
- `WriteGateTest` wants at most two of four new gateways to take an update. They have heard nothing, so they act alike, and another case wants a lone one to take it.
- `BriefWorkTest`'s requests are read when a refusal is already late, and cannot all be answered in time.

Each would go if a late 429 were allowed, which a client can use no better than a 504.
