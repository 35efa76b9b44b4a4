# The statistics log

## The problem

Run history has to outlive a restart of the whole cluster and the death of any one planner. It must
take 150,000 runs a second, and it may never hold up a query or a start.

## No consensus

The ledger uses Apache Ratis, so a Raft group per partition was the obvious choice. It was not built,
for reasons of design rather than of measurement:

| | Raft group per partition | Copies that merge (built) |
|---|---|---|
| Gives | One order of records | No order |
| Appends go on with | 2 of 3 planners, after an election | 1 of 3, at once |
| A damaged or rolled-back disk | Needs the ledger's machinery for suspect starts | Read the intact prefix; peers supply the rest |
| An idle cluster | Heartbeats for each partition | One exchange of digests every 30 s |

Nothing in the log needs an order. Samples are sums. A decision carries a number, one above the last
that its maker knew, and the highest (number, plan id) holds. Two gateways can give out the same number;
both plans have then won a trial, and everyone settles on the same one. A test shuffles 40 decisions 20
ways and gets one result.

So a gateway sends each batch to all three copies, and counts it as logged at the first fsync. The
price: if that one planner loses its disk while the other two are down, the batch is gone. Samples can
be learned again, and a decision is appended again each time its lease is renewed, so even a log that has
been wiped on all planners holds every plan in use within half a minute of its next query.

Copies are not byte-equal. Repair takes the union of decisions, and the statistics of whichever copy has
seen over 10% more runs of a shape. Adding two copies' sums would count most runs twice.

## Folding

Each event loop adds its runs into one fold per plan, behind a lock that only the learning thread ever
contends for. Folds are taken every two seconds. Trials, failures, outliers, and the first twelve runs of a plan or of a
class that has been quiet for 10 s travel whole, twice a second and ahead of the folds. Every queue
is bounded and counts what it drops: `produced = logged + shed + waiting`, but for the last two seconds' folds.

## Measured

One client and three planners in one JVM on 6 shared cores, real sockets and fsync, 1,500 classes with six
steps each. To find the limit, every run was sent whole; folded, this traffic is 750 samples a second
for each event loop, at any rate of queries.

| Offered, runs/s | Logged, runs/s | Shed in 5 s | Logged + shed = offered |
|---|---|---|---|
| 150,000, cold JVM | 139,000 | 52,697 | yes |
| 150,000 | 148,000 | 9,646 | yes |
| 300,000 | 258,000 | 195,861 | yes |
| 1,200,000 | 321,000 | 4,363,195 | yes |

A later run had two clients that each sent every 20 ms, for 10 s at each rate. It logged all of 150,000 a second, twice, and 292,000 of 300,000.

The file never passed 18 MB. After 5.8 million runs it replayed in 58 ms and compacted to 0.5 MB.

## With folding taken out

`bench contention` on the stand-in at 4,400 queries/s on 6 cores, with three planners.

| Share of all CPU time | Gateway's learning thread | Planners | Shed |
|---|---|---|---|
| Folded | 1.2% | 0.7% | 0 |
| Every run sent whole | 1.6% | 2.6% | 0 |

On 32 cores at 15,564 queries/s the folded shares were 0.27% and 0.49%. In a profile just before, recording on the event loops was 60 of the gateways' 14,108 samples, and gateways used 52% of the CPU time: 0.2% more.

So at the lower rate folding saves the 3% target and no samples. Whole runs would first be shed at 4,096 for each event loop in a quarter of a second.

## Many gateways

Gateways told each other of every renewal four times a second. By arithmetic, 140 of them would each spend 2,000 packets a second on that, as
much as on their clients. Telling a few in turn would delay news by seconds, and the next gateway would then repeat the duel. So beyond nine
they stand in a square, and news goes along a row and down the columns in two steps. They also call the planners less often.
