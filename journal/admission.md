# Admission

## The problem

A gateway that accepts everything turns overload into latency for everyone. One that refuses at the
first queue fails the goodput target instead: at 30,000 queries a second, a 50 ms pause queues 1,500
queries, and only one in a thousand may fail. So it has to tell a burst from a surge. An event loop
also hides its queue: when it is behind, requests wait in socket buffers, where nothing times them.

## The design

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

## Wrong guesses

- The first fairness rule let a client with nobody waiting in unless the whole queue was four times
  its room. The simulation in `LaneTest` showed a polite client refused just after a flood began,
  while the flood's first half second was still queued. A newcomer waits only one turn of each other
  client, so the rule now counts clients, not requests.
- A narrow lane for heavy queries does not by itself protect light ones. Twenty cross joins were held
  to two running, one per loop, and still took the light median from 2.4 to about 20 ms at 600
  queries a second. A light query waits for the loop many times, and each wait costs one slice of
  the heavy one. Having long fibers sleep 5 ms between slices, in a trial, brought the median to
  about 7 ms and left the p99 near five times its usual value. See [time-slicing](time-slicing.md).
