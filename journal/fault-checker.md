# The fault checker

## The problem

An answer must be exact at the version that it names, but a write whose gateway died has no known
version, and may not exist. Searching over orders, as general linearizability checkers do, grows
exponentially with those writes, and our answers have up to 20,000 rows.

## The design

The workload is built so that no search over orders is needed.

- **Effects commute.** Each entry is inserted by one write, and removed by at most one, after the
  insert was acknowledged. Balances change by additions.
- **An answer is a sum.** Its digest is the row count and the sum of row hashes, so a write adds a
  fixed amount to each query's digest.
- **Receipts.** Each write inserts a blank node with its id and the values that it read. The last
  query shows which writes applied, how often, and what each conditional update saw.

What is left is a subset sum over the doubtful writes that touch one answer. What all solutions agree
on is kept for later answers.

The first version tried all subsets of up to 18 doubtful writes. A gateway killed with 100 writes
begun left 21, and 52 scans that could not be decided were reported as wrong. Meeting in the middle
raised the limit to 36. Past that, an unexplained answer still counts as wrong, and says why.

Power cuts use an ext4 image for each node, shut down without flushing (`EXT4_IOC_SHUTDOWN`). Killing
processes is no test of fsync, since the page cache survives them.

## Testing P4

The first workload could not have failed P4: under 1% of its queries ran a learned plan, and its plans differed little.
So a **fork** was added. It leads to a hub of thousands of ends on one side and to two ends on the other, one hop behind
the constant, where no count shows it. Traffic asks about forks with the hub on the left until a plan is learned, and then
about those with the hub on the right. Shape, class and counts stay the same, and all history is now wrong.

Medians in ms, with the planners' traffic delayed by 20 to 30 s (seed 1002, 19 processes on four cores):

| Seconds after the turn | 0 to 10 | 10 to 30 | 30 to 60 | from 60 |
|---|---|---|---|---|
| Chosen plan | 14.8 | 5.2 | 5.3 | 4.9 |
| `planner=baseline` | 5.3 | 3.9 | 4.3 | 5.0 |

A proxy cannot drop single samples without parsing them, and gateways send again what a reset connection lost. So
"90% lost" is two things: nine packets in ten reset their connection, and the planners' files are cut to a tenth.

## Planted bugs

Each was a patch of one line to a scratch copy of the server. All ran with `--seed 1 --reads 80 --writes 25`.

| Bug | Faults | Result |
|---|---|---|
| Stale snapshot: a gateway reuses its catalog if a round began in the last 5 ms | `kill` | 45 of 2,522 freshness checks failed, some before any fault |
| Dropped store: an unreachable shard gives an empty page | `store-down` | 185 of 2,488 answers wrong, 13 updates not serializable, 8 acknowledged updates without effect |
| Skipped fsync in the staging log | `power-cut` | No recovery from the first episode: every replica waited for committed batches that none held |
| No incarnation check in the ledger | `late-commit` | No recovery from the first episode: a late commit named a batch that every voter had lost |

Both losses of data showed as a store that refuses queries, not as wrong answers, since the links
between commits keep a replica from skipping one.

The missing incarnation check **survived three episodes** of the first `late-commit`. It needs a blind
write with no key whose commit is in the network as the gateway dies, and at 25 writes a second there
was usually none. The fault now begins 100 such writes on that gateway first.

## What it found in the server

| Seen | Cause | Fix |
|---|---|---|
| In three runs a restarted gateway hung for good, with the replicas in its process | Two threads initialised Jena's classes in opposite orders. Only a start under load shows it. | Jena is loaded on one thread before the gateway listens. |
| `cluster split` failed one to three queries | They gave up after three tries in 150 ms, while the new shards opened. | They wait for a copy that is getting ready. |
| In a partition, a write was answered 5.5 s after its deadline | The gateway waited out the ledger's retries, and then those of the abort. | It waits 3 s past the deadline, then says that the outcome is unknown. |
| Wrong answers for about a second after `rot`, in two runs | Segments were mapped, and reads check nothing until the scrub sees the file change. | Segments are private, checked copies. |

For the last, a checksum on each read was not built: a cached probe takes about 100 ns and touches
several blocks. On 6 million edges, with both builds running at once on a busy machine, cold probes
took 916 to 1,256 ns mapped and 899 to 1,213 ns copied. The price is memory that the kernel cannot
reclaim, so copies have a budget, and the hole remains for segments past it.

## The runs

The first 26 runs with a verdict had 103 fault minutes, on commits from 0580493 to just after 1e508cd. Ten failed.

| Seeds | Check | Cause | Same seed on 93cdde7 |
|---|---|---|---|
| 1, 2, 4 | Explicit | The checker read `code`, not `outcome` | 1 and 2 pass; 4 not repeated |
| 1, 2 | Prompt | Seven writes took 15 to 18 s on a cold cluster; perhaps the accept queue, below | Pass, though nodes now run without C2 |
| 6 | Prompt, Available, Recovers | Jena's class initialisation | Not repeated |
| 200, 203 | Available | Queries during `cluster split` | Not repeated |
| 201 | Recovers | `cluster replace` could not rename a mount point. The fault was first changed to avoid it; now the files are moved, and the fault is back. | Passes |
| 202, 204 | Exact | Damage to mapped segments | Not repeated |
| 601 | Prompt | A write waited out the ledger's retries | That episode passes; an earlier one fails |

On 93cdde7, seeds 601 and 803 broke Prompt in their first seconds, at a load average near 90 on 16 cores. In 601
the cold gateways logged no query over 5 s, while clients waited up to 14.6 s. Latencies were in two groups, about 1 s
and about 10 s, and the slow ones ended roughly in order of arrival. That points to the accept queue: Netty takes 16
connections in a turn of the loop, and a request's deadline and admission begin only once it is read. Since 248cb40 a
turn takes all that wait. In the first 10 s of seed 601, the slowest query fell from 14.6 to 5.6 s and the slowest write
from 19.9 to 11.8 s. That is one run, on a less busy machine, so it does not prove the fix.

## Wrong guesses

- Files to damage were first drawn evenly, and most hits fell on the many spare files of bulk loads.
  Now a kind of file is drawn first.
- A failed write's fate was first read from its `code`. It is in `outcome`, so deadlines were wrongly
  reported as unexplained.
