# Overload that waits in the client

## The problem

[On 32 cores](goodput.md), an overload over 3,400 connections had a p50 of seconds, with 6 to 8% refused. Two loops on a shared machine showed the same. At about twice their peak, over 128 or 300 connections, three steps of four refused nothing, and had a p50 of 2 to 5.8 s.

A pool bounds the queue that a gateway sees. 150 quick queries are about 25 ms of work, and part of them is always on its way to a snapshot, in a socket or in the client. The gate wanted over 10 ms at every arrival for 2 s, so any dip began its count again. That is from the code; the gate's state was not traced.

| Change | Why |
|---|---|
| A queue that has stood still stands through a dip of up to 100 ms. | A pause of the client or the ledger empties it. |
| A queue is short only under half the time for which connections are idle, from 2 to 10 ms. | That time is the only sign of a full pool. With spare connections the limit stays 10. |
| A loop that refuses reads its sockets after each 1 ms of work, and not 4. | A request holds its connection until it is read. |
| Refusals are flushed together, as answers are. | `send` was a third of a refusal. |

They were not measured apart, but as below. Together, two loops at 16,000 a second refused with a p99 of 19 ms over 300 connections, and of 38 over 128.
A first try timed dips by the first request of each batch, who always finds the least, and shed nothing over 128 connections. A mild overload still builds up in the client for the gate's 2 s of patience, so its first refusals are late.

## Where closed loops lose

A full pool and clients that each await their answer look the same: a request follows each response at once. So one rule must be wrong for one of them.
From 32 requests in hand on a loop, the pool wins, since a refusal can be sent again and a timeout is the worse failure. 128 clients on two loops had half of their requests refused, and 8,500 a second answered; 48 had 8,100 to 9,500 and no refusal.
Below that the closed loop wins, so the 17 connections that each gateway had [on 240 machines](240-machines.md) still hide an overload. So does a pool that is too small to use up a slow store's permits.
A header with the time at which the client queued the request would settle it. It was not built, since no usual client sends one.

## On a quiet machine

32 Zen 3 cores: the default layout on 16, the driver on the others, 10 million edges, seed 4127, 5% writes, commit 26096063. One run each, and times are in ms.

| 3,400 connections | Served, of a peak of 49,400 to 52,700 | Failed | Refusals' p99 | Normal after |
|---|---:|---:|---:|---:|
| Twice the peak | 107% | 0 | 25 | 1 s |
| Five times | 47% | 0 | 1,696; 43 once sent | 2 s |
| 3,060 that retry at once | 49% | 0 | 21 | 1 s |

**Five times is missed.** By that row a refusal costs an eighth of a query, and 85% needs a 28th. In a profile over half of a refusal is the kernel's, and the rest is flat. A path ahead of the router would save about a fifth, and was not built.

**The old gate did shed there,** over 1,700 connections, so the run on 32 cores is not shown to have had this cause. Its driver shared the server's cores.
Of 75,000 offered, the old gate served 58,900 with a p50 of 50, and the new one 48,200 with 17. Of 60,000, both served 54,500, with 41 and 16. At the peak the new one refused 0.4%, and the old none.
To see whether the change costs throughput, a second run switched the limits every 4 s, at 66,000 offered, while the host stole time:

| Turn, least queue | 1, 2 as kept | 1, 10 | 2, 2 | 2, 5 | 4, 2 | 4, 5 | 4, 10 as before |
|---|---:|---:|---:|---:|---:|---:|---:|
| Served over 1,700 connections | 41,100 | 47,300 | | 42,400 | 44,000 | 43,200 | 44,800 |
| Over 900 | 41,200 | | 49,200 | 48,700 | 46,700 | | |

Single seconds of each cell lay 13,000 or more apart, and no order by either limit shows. But the kept pair is last in both rows, so it may cost a tenth under overload, and short turns have shown no gain. It stayed because the tests had run on it. Try turns of 2 ms next.

## Neighbours and restarts

- A query of 0.53 s took 1.26 beside 60 endless ones of another client. Beside 1,000 light queries a second it took 0.94, and in the second run 0.89 against 0.57. That misses 1.5 times, and was not traced.
- `bench heavy` at 60% of the peak took the light p99 from 11.5 to 156 in one round, and had over 1% refused in two. In the second run the collector's log showed a likely cause: in the first 10 s, when the sorts of all triples fill the heap, the p99 was bad, and a gateway paused for up to 637 ms. After that most seconds' p99 was 10 to 20, against 8 to 15 alone.
  I had blamed the sorts' threads, but one thread for all of them did no better. Gateways of over eight loops use another collector, and were not measured.
- Restarting one of two gateways at 40% of the peak refused and failed none of 1,027,606 queries. Two seconds had a p99 of 548 and 245.
- The outside check of heavy queries at four times the capacity could not tell, since a view answers its query in 0.02 s from the third run on. With `cache=off`, 88 were answered, 224 refused and 10 timed out, which passes it.

## Left as they are

A replica's `Backlog` and `TextQueue` keep their own rules, [as before](scheduler.md#not-merged-into-it). A store that has just died still gives 429 before 503: calling every silent store down would give 503 for starved ones too.
