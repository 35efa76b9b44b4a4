# The commit protocol

*Superseded for small writes, and for recovery, by [the kept log](kept-log.md).*

Data goes straight to replicas, and only the order of commits goes through Raft. [Writes](../docs/design/writes.md)
describes the result. This file has the choices inside that design.

Figures are from one 32-core virtual machine that other work kept at a load average of 20 to 100, so CPU times
mean more than latencies. Unless said otherwise, a throwaway driver called `Writer` directly, against three
ledger members and two stores of three replicas, each a process, over loopback TCP.

## Peers keep the history, not the ledger

The ledger may truncate a commit once a majority has durably applied it. If "durably" meant "flushed to a
segment", a replica killed with a full delta would come back behind the truncation, and copy the whole shard
for a few missing writes. So the staging log also records each applied commit with its link, and repeats the
batch. That one file is then the write-ahead log, the proof of "durably applied", and the history that peers
read in one pass. It writes each batch twice, but the second copy rides on the next sync. The alternative was
not built.

The log never has to tell a torn tail from damage. Every start is a new incarnation, so it keeps the records
that check out, and catching up does the rest.

## What the design's table of rules did not cover

- **Caught up must mean durably caught up.** The first version served once it had applied up to its
  incarnation's start, in memory. From then on the fault model lets another replica be wiped, and a power cut
  before the next sync would lose a write from both. Found while writing the simulation's fault model. A
  replica now syncs before it serves.
- **Clearing a graph that has no home** touches no store. But the write may commit after someone's first insert
  into that graph, and would not have cleared it. Sending the clear to every store would make it depend on all
  of them. The record lists such graphs instead, and the ledger refuses it if one has a home by then.
- **A timer must not delete a load's files.** Uploads have leases, and a replica paused for longer would have
  deleted files that it had acknowledged. Staged batches pin their files, and a lease only frees the rest.
- **A wiped ledger starts from the first layout**, in which a replica added later holds nothing. It would have
  deleted its folder. It now keeps a folder that has commits which the ledger lacks.

Each of the table's five rules for replicas has a scripted order in `ProtocolRulesTest`, which passes whole and
fails with the rule undone in the simulated surroundings. Without "truncation after apply" our replica does not
drop the batch as an orphan, because it first wants every commit applied; it is stuck for good instead.
`RandomFaultsTest` passed 10,000 seeds of 400 steps.

## A new id for each round

A refused write could be staged again under its old id. We take a new id, and only once the old one can never
commit. "Applies at most once" is then true by construction, and the floor does not concern loads: files are
named by the load, and the id is taken at the end.

## The cost of a small write

One quad a write, 5 s a step, after warming up. CPU is in microseconds a write, for all processes of a role.

| Writes/s | p50, p99 in ms | Gateway | Replicas | Ledger | Load average |
|---|---|---|---|---|---|
| 10,000, ledger on the serial collector | 6.9, 91 | 73 | 325 | 241 | 23 |
| 10,000, ledger on ZGC, last of five steps | 10.9, 30 | 56 | 228 | 182 | 41 |
| 1,500, likewise | 7.3, 17 | 245 | 1,024 | 2,045 | 41 |

We guessed that the first row's tail was the disk. It was the ledger's young collections, 85 ms each. The other
four ZGC steps had a p99 of 46 to 104 ms. At a load average of 90 the same rate was refused in part, as
`OVERLOADED`. A p99 under 20 ms at 10,000 a second has not been seen, and needs a quiet machine to judge.

At 1,500 a second nearly every write has a sync of its own. In a replica's profile, the sync was 26%, the
write 4%, waiting and waking 20%, and applying 4%. So we tried the ways to sync 400 bytes (range of three runs):

| | p50 in µs | p99 in µs | CPU in µs |
|---|---|---|---|
| Append, `fdatasync` | 460-530 | 1,350-1,710 | 212-270 |
| Overwrite zeros written ahead, `fdatasync` (kept) | 366-443 | 960-1,190 | 171-217 |
| The same with `O_DIRECT` and `O_DSYNC` | 366-395 | 740-3,510 | 165-175 |

Direct writes gain too little to pay for aligned buffers, and not every file system has them.

Protocol state has no thread of its own: whoever brings an event runs it (`SerialExecutor`). A small commit is applied
on the event loop that read its hint, and the only hand-over is to the thread that syncs and back.

We feared that readers would often outrun the hint, and that each would cost a call to the ledger. With the
benchmark's queries at 600 a second and 150 writes a second, about 1% of shard opens waited, for a median of
0.5 to 1.2 ms, and replicas asked the ledger once for every 10 to 30 hints. So a waiting reader fetches at once,
and a gap that nobody waits for gets 10 ms to close.

## Loads: spill, then build

A builder for each shard makes memory grow with the shard count, or segments shrink with it. Feeds append to a
scratch file for each shard instead, and a pool builds one full-size segment from each. With six builders and
3 GB, 12 million quads reached three replicas at 2.5 to 3.8 million a second, for 14 to 20 s of gateway CPU; a
cold JVM did 4 million at 1.1 to 1.3 million a second. Those runs ended at the commit.

We had taken applying a load to be a few hard links. It also links dictionaries, which took 2.4 s for those 12
million, after the commit, while every query on the shard waited. Voters now do that part when the load is
staged (`Rehearsal`, 663c5b6; the commit before it has the old way). Thread CPU, seven segments, three runs each:

| | Before the commit | After it |
|---|---|---|
| Link when applying | 0 | 628-824 ms |
| Rehearse when staging (kept) | 517-638 ms | 115-133 ms |

The acknowledgement comes later by the first column. The one whole run since, at a load average of 87, loaded
0.96 million a second with the same CPU time. Followers are not sent a stage, and still link after the commit.
Rehearsals went stale, and were replaced by [prepared loads](prepared-loads.md).

## Splitting a shard

Both halves start from the parent's files. For a shard of 16 million quads:

| | Unwritable for |
|---|---|
| Copy, rewrite to the half's range, then serve (8f3d644) | 59 s |
| Hard-link, filter rows by subject hash, rewrite in the background (9dca9e2, kept) | 0.4 s; 5.5 s straight after the load |

The marker file says that the rewrite is *done*. Losing a marker that said the opposite would show each row twice.

## A full disk

On a 30 MB file system, a merge that did not fit took all three replicas out of service together, and again at
each restart, though queries need no space. A file that cannot be written is now no failure of the shard. In
the same test writes are refused, queries are answered, a replica restarts, and writes resume once there is room.

## Faults on a real cluster

Two runs of about 140 s: twelve clients writing to two stores and reading back through the other gateway, and a
load every 2 s. Replicas were killed, paused, wiped, rolled back, bit-flipped and cut short, one at a time, and
once a run all were killed with one wiped. Of 102,265 acknowledged writes and 125 loads none was lost or torn, and
none of the 24 that were answered as not applied appeared. Only killing all replicas caused errors. Under the
other faults the slowest write and read together took 0.25 s.
