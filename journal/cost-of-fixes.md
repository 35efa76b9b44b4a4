# What the fixes after 0.2.0 cost

Each [bug's file](bugs/README.md) names what its own fix costs. This entry has the measurements of all together, against 71a98886.

## The main path

Both series are three alternating runs on an otherwise idle virtual machine of 32 cores, whose host had other tenants. [Figures](../docs/figures.md#release-030-against-020) has the commands and the second series, which is of c64085ca.
Its median peak is 7% lower, its median CPU time for a query 7% higher, and its writes take as long. Its worst run is 27% under the release's median; the cores waited 135 s for the host in it.

The first series is of 538411aa, before the changes to admission. Its script cut the peak from the output, so the second was run.

| | CPU time for a query, ms | A lone write's p50, ms | Load, million triples a second |
|---|---|---|---|
| 538411aa | 0.350, 0.340, 0.322 | 4.5, 5.2, 4.5 | 1.06, 1.00, 1.09 |
| 71a98886 | 0.335, 0.311, 0.319 | 4.8, 4.4, 5.5 | 0.87, 1.26, 1.26 |

The runs do not tell the fixes apart. The likely shares are a query's wait for replicas to sync what it reads, and the memory account. Nothing was measured with many gateways, with `copies=off`, or in a surge.

## Single runs on busy cores

- 600 PUTs to one graph from 24 clients took 27 s, against 3.4 s, since rivals now take turns. To distinct graphs they took 5.7 s, against 4.9 s.
- Of eight inserts of 12 MB at once on two gateways of 1,200 MB, two got 429. The release took all eight.

## Not measured

- A `SERVICE` endpoint gets twice the requests.
- Queries with long constants never run a learned plan, and a subquery that chooses stays in the gateway's memory.
- Tokens, settings and a new graph's first write wait for a sync on replica nodes.
- A new replica fetches the states that are kept for a rollback before it serves.
- A loss of the ledger's majority for 4 to 12 s ends small writes that used to wait.
- Writes are no longer shed along with queries, so a mixed surge should serve fewer queries.
