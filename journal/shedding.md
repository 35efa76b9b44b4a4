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

## A fault run that failed

`hindsight faults --seed 7101 --writes 400 --duration 35s`, on four cores, had no wrong answer, lost write or late 429. But 11 panels got 504 with no fault under way.
The four whose log lines were read had waited 7 to 9 s for 0.1 to 0.3 s of CPU. So they were heavy, and were let in on loops that had little left for them. The run was not made before these changes, whose longer patience may have a part in it.

## Known issues that no rule can fix

A refusal must come within a second, so it can use only what is known by then.

- `LongWorkTest` wants at most two of 22 unknown queries let in, and in another case all of seven that look the same and have less time.
- `WriteGateTest` wants at most two of four new gateways to take an update. They have heard nothing, so they act alike, and another case wants a lone one to take it.
- `BriefWorkTest`'s requests are read when a refusal is already late, and cannot all be answered in time.

Each would go if a late 429 were allowed, which a client can use no better than a 504.
