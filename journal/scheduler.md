# One scheduler

## The problem

A request held its place in a lane even while it only waited. So each kind of wait needed a lane of its own, or a rule for standing aside: ten kinds of lane in the end.
A heavy query took 14 times as long beside a trickle of look-ups, because long fibers rested whenever any short one had run. One client's two long queries held both heavy places, and another's waited 27 s.
`OVERLOADED` meant spill, start again and refuse, and an operator could swallow a refusal.

## The design

| Resource | Queue | A permit is held |
|---|---|---|
| An event loop | `RunQueue`: four levels by CPU used (1, 10, 100 ms), each with twice the time of the next, as in Trino. Clients take turns within a level. | For a slice |
| A store, for each loop | `Permits`, 8 to 96 | From a request to its first page |
| Commits, for each loop | `Permits`, 8 to 4,096 | During the commit |
| Room for heavy queries, for each loop | `Permits`, 3, and 5 for clients with none | While it runs, and not while its client is slow |
| Scarce memory, parsers, rival updates, loads | `Permits`, for the gateway | While in use |

All estimate a wait alike: the least of all the work in hand, and the client's own times the number of clients. `LoadShedder` judges that on arrival. Nothing expires in a queue, so there are no timers but for leases.
A light query touches only its loop's state: one look-up of its client, the gate, and two counters.

## Choices

These were made on paper, unless a figure is given.

- **Level first, then client.** The other order lets a hundred clients with a heavy query each drown one with look-ups.
- **Resting.** [Time slicing](time-slicing.md) found that light queries need idle cores, and not only the loop. The kernel says whether there are any: `/proc/thread-self/schedstat` has the time that a thread waited for one.
  Long fibers rest only then, and leave six times what light ones use. Work on replicas counts, so the gateway paces them too.
- **Requests that wait for their snapshot count in the backlog.** Parsing is cheap, so the queue would otherwise empty into that wait, look drained, and come back at once.
- **Borrowed cores are fibers on other loops** (`IdleCores`). A pool of threads would need a second scheduler to give them back, and to charge them.
- **Moving a query to another loop** was not built. A fiber shares its loop's connections without locks. So two heavy queries on one loop share it while another is idle, unless they borrow.
- **A new process sheds no standing queue for 30 s**, since it is about to be several times faster. It still refuses by the timeout, and at 2 s of backlog.

## Wrong guesses

- That a queue's age is enough to see a surge. In simulation, five times the capacity took 775 connections before it was shed. The rise in arrivals, which the lanes also used, brings that under 160.
- That a permit's time over the number of permits gives the wait. A store that does 15 a second looked quick while permits were being added, and answers took 5 s. The time between returns is now used too.
- That a client's writes may simply take turns with its queries. A write is cheap for the loop and dear for everything else. At 30,000 offered with 5% writes, 1,420 writes a second passed and 3,200 queries; with no writes, 14,700 queries. `ClientQueues` now sheds the same share of both, beyond a few.
- That a query which turns out heavy may wait for its permit there and then. It may hold a view's turn, for which the permits' holders wait: of 519 slow queries that were let in, one was answered. It is now refused or goes on.
- That every wait which matters is in a queue of ours. 400 queries stood at a view's turn for 8 s, and none was refused. Such a wait now counts in the loop's backlog.

## Not merged into it

`SnapshotDelay`, `CommitLags` and `WriteGate` make estimates of their own, which a `LoadShedder` judges. A replica's `Backlog`, `TextQueue` and the shares of slow readers still refuse by their own rules. The first tries work and cannot foresee it, and the others judge bytes and not time.

## Balancers

HAProxy's `on-marked-down shutdown-sessions` alone would fail a draining gateway's requests, since that fails `/ready` too. `error-status L7OKC` makes an unready answer mean "no new requests", so only silence is "down".
nginx has no checks, and its read timeout takes no variable, so the file has five locations, chosen by the URL's `timeout`.

## Figures

One run each, on four cores of a shared machine. `bench surge`: one node of two loops on three cores, 500,000 edges, 5% writes, the driver on the fourth.
The lanes' run had builds beside it, and other changes lie between the two. Each cell is the share of the peak served, the refusals' p99, and the time until normal.

| | Twice the peak | Five times | 3,060 that retry at once |
|---|---|---|---|
| Lanes | 133%, 45 ms, 5 s | 43%, 7,406 ms, never | 58%, 261 ms, 1 s |
| Permits, before `ClientQueues` | 136%, 16 ms, 0 s | 41%, 1,548 ms, 3 s | 69%, 211 ms, 1 s |

Over 100% means that the node was still warming up. At five times the peak the driver's core was full. The surge was not measured again with `ClientQueues`.

- A query of 0.19 s took 0.22 s beside 200 look-ups a second, and 0.58 s beside 30 endless queries of another client (medians of four, with a test running beside them).
- `bench heavy` at 3,000 a second raised the light p99 from 5.0 to 30.7 ms, and in its second round from 7.6 to 18.4, against a target of 1.5 times. Long fibers then left three times what light ones use. That is now six, and was not measured again.
- Heavy queries at four times the capacity, with `cache=off`: 55 were answered and 37 timed out. Counting borrowed cores, and the share of a core that the loop really gets, made that 77 and 12.
- Not measured: what admission costs a light query.

## A second look

An independent test, on a shared machine. Each figure is one run.

`hindsight faults --seed 7101 --writes 400`, for 35 s on four cores, is overloaded from its cold start. [A loop let in too much](bugs/starved-loop-lets-in-too-much.md).

| | Queries answered | Writes | 504s of queries, of writes | 429s after over 1 s |
|---|---:|---:|---:|---:|
| Lanes | 10,541 | 3,035 | 0, 0 | 217 |
| Permits | 10,803 | 6,375 | 104, 2 | 2 |
| With the eldest fibers' wait, of three levels | 6,839 | 4,799 | 0, 0 | 0 |
| Of the two light levels, as kept | 7,947 | 5,263 | 0, 0 | 128 |
| The same, with later commits and a busier machine | 5,963 | 3,800 | 0, 28 | 203 |

So no query times out, but fewer are answered while the process warms up. The third level was left out since one slow scan had a client's look-ups refused. The 28 were conditional updates of the [first two seconds](bugs/cold-rivals-time-out.md).
Seed 5304 for three minutes kept every promise that it tests, before and after the last fixes. A run before those broke five, when the whole machine ran out of memory and stood still for 137 s. None of them drew the fault `misleading`.

With 500,000 edges, one node on two cores and the driver on two others, the peak was 2,790 a second:

| | Served | Failed | Refusals' p99 | Normal after |
|---|---:|---:|---:|---:|
| Twice an earlier peak of 1,510 | All but 3,806 | 0 | 18 ms | 0 s |
| Five times | 75% | 0 | 142 ms; under 31 in 14 of 15 seconds | 1 s |
| 3,060 that retry at once | 80% | 0 | 541 ms | 1 s |

- That peak is low because the 256 clients that find it are shed, and retry at once. Before shedding began they got 4,000 a second.
- A query of 0.23 s took 0.30 s beside 190 look-ups a second, and 0.46 s beside 30 endless queries of another client (means of four).
- At 1,530 a second, heavy queries took the light p99 from 7 to 22 ms in one round, and from 20 to 14 in another. In the first round, the first heavy queries had 1,135 light ones refused in two seconds. That was not traced; 20 new queries take 2 s of CPU before they count as long.
- Three nodes on three cores, at 40% of their peak: restarting one of the two gateways had 3,664 queries refused over 14 s. Its JVM started on the cores that served.
