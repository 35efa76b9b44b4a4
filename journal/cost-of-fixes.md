# What the fixes after 0.2.0 cost

Each [bug's file](bugs/README.md) names what its own fix costs. This entry has the measurements of all together, against 71a98886.

## The main path

Each series is three alternating runs on an otherwise idle virtual machine of 32 cores, whose host had other tenants. [Figures](earlier-figures.md#release-040-against-earlier-ones) has the commands and the latest series.
Its median peak is 41% lower than the release's, its CPU time for a query 16% higher, and its writes' p50 34% longer. Its first run, and the release's first two, waited for the host's cores, so the true loss is probably nearer a half.
The series of 0e392c68 had peaks of 29,000, 29,600 and 28,500 against 44,500, 59,500 and 58,100, and that of 41d627a6 had peaks of 29,900, 28,600 and 30,400 against 57,200, 63,200 and 58,000.

Most of that is the price of [staging writes to several stores](bugs/waived-store-tears-write.md), which the stand-in often makes. This series is ddf449f6 with and without that one rule:

| | Peak | Its p99, ms | Writes' p50, ms | p99 at 15,000 a second, ms |
|---|---|---|---|---|
| With | 28,800, 29,400, 29,000 | 61, 58, 58 | 50, 47, 46 | 52, 37, 47 |
| Without | 49,600, 48,700, 50,200 | 20, 20, 20 | 34, 34, 34 | 8, 8, 9 |

The rule stays, since without it a write can be torn. The cores are less busy with it, so queries wait: presumably for replicas to confirm staged commits, which may first sit out the 25 to 50 ms that a replica gives a gap. That was not traced.

An earlier series, of c64085ca on a busier host, had peaks of 48,100, 50,700 and 37,800 against the release's 44,500, 60,000 and 51,700, CPU times of 0.35, 0.34 and 0.39 ms against 0.35, 0.31 and 0.33, and writes as quick.

The first series is of 538411aa, before the changes to admission. Its script cut the peak from the output.

| | CPU time for a query, ms | A lone write's p50, ms | Load, million triples a second |
|---|---|---|---|
| 538411aa | 0.350, 0.340, 0.322 | 4.5, 5.2, 4.5 | 1.06, 1.00, 1.09 |
| 71a98886 | 0.335, 0.311, 0.319 | 4.8, 4.4, 5.5 | 0.87, 1.26, 1.26 |

The runs do not tell the other fixes apart. The likely shares are a query's wait for replicas to sync what it reads, and the memory account. Nothing was measured with many gateways, with `copies=off`, or in a surge.

## Single runs on busy cores

- 600 PUTs to one graph from 24 clients took 27 s, against 3.4 s, since rivals now take turns. To distinct graphs they took 5.7 s, against 4.9 s.
- Of eight inserts of 12 MB at once on two gateways of 1,200 MB, two got 429. The release took all eight.
- A client that sent updates and half-closed its socket had 0 of 40 applied, against 40 of 40 before. None was answered, then or now.
- Old versions took 920 MB on each replica, for an answer that stalled for 85 s under 227 loads and 227 writes of 1 MB.
- On a gateway of 320 MB, 41 and 40 of 300 large joins with a quick `SERVICE` got 429, in bursts of 12 to 30, against none before they [counted at once](bugs/burst-of-service-joins-passes-its-share.md). Bursts of 8, or 1,200 MB, had none.
- Large inserts on a gateway of 400 MB finished 64 times, against 116 before long texts took turns.
- A long answer took 40 s to resume on another replica after 1.2 million rows, against 17 s while its notes were in mapped memory.
- With eight processes on one core, late 429s fell from 1,110 to 230, but timeouts rose from 220 to 900.
- In `bench thrash`, queries that do not need the paused store had a p99 of 688 ms during its pauses, against 62 before them. That was not traced.

## Not measured

- A cold start with a replica down waits five seconds more. No store can be added while all others are down.
- A sort that is short of memory writes its rows to disk more than once. A join before a very large `BIND` waits on disk, and is not reordered across it.
- A forecast may refuse heavy queries that would have ended in time.
- A graph's DELETE with no length waits 10 ms for a body.
- Each gateway with traffic times learned plans itself, up to nine of them.
- One client gets about two thirds as many downloads at once.
- A small `/load` or clear is always staged, and a clear may run four times. Each ledger member and replica node syncs a byte each second.
- During a waiver no shard is split, no store added and no voter dropped, and a waiver more often ends in a rebuild.
- A gateway with a new root token is ready up to two seconds later, and one that is down delays a rebuild by 30 s.
- The ledger may hold 250,000 restored keys beside as many of its own.
- Queries with `SERVICE` are not forwarded.
- An election of 3.5 to 6 s fails small writes.
- A `SERVICE` endpoint gets twice the requests, and more for numeric keys.
- Queries with long constants never run a learned plan, and a subquery that chooses stays in the gateway's memory.
- Tokens, settings and a new graph's first write wait for a sync on replica nodes.
- A new replica fetches the states that are kept for a rollback before it serves.
- A loss of the ledger's majority for 4 to 12 s ends small writes that used to wait.
- Writes are no longer shed along with queries, so a mixed surge should serve fewer queries.
