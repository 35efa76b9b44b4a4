# What small writes cost

*Superseded for small writes by [the kept log](kept-log.md).*

Writes at 5% of the query rate took peak throughput from about 30,000 to 21,000 queries a second. All figures here are from
four cores of a busy machine, whose disk other work was syncing too. Latencies varied several times over between runs.

## Where it goes

We suspected that deltas slow reads, and that readers wait for commits. A profile of the stand-in with writes showed neither:
finding, seeking and reading in storage were 7% of all CPU outside the compilers, and asking the ledger for commits was under 1%. What it did show:

| | Cost | Grows with |
|---|---|---|
| Replicas | 0.8 to 1.4 ms a write and shard, for three. A sync for each, and four wake-ups around it; applying is under a tenth | writes, less once syncs are shared |
| Ledger | 0.5 to 1 core for all members: about 30 thread switches and three syncs for each Raft entry | entries, at most 125 a second when busy |
| Gateway | 0.25 to 0.45 ms a write | writes |
| Compilers | A fifth of all CPU in the first minute of writes: each process compiles the write path | processes |

## Staging on a majority (bfa0286, kept)

A commit needs two of three, so the third sync bought only a shorter tail. That voter now gets the batch with the
notice, and syncs it with its next report. Two clusters of four stores at the same time, 500 writes a second each, in cores:

| | Log threads | Event loops | Thread switches a second |
|---|---|---|---|
| All three stage (bfa0286's parent) | 0.25 | 0.24 | 9,900 |
| Two stage | 0.17 | 0.24 | 7,200 |

We expected a third, and got a sixth of the replicas' CPU: the third voter is still woken, and now decodes the batch then. The write waits for the
slower of two syncs instead of the second of three. Its p99 was 60 ms against 26 in that run, and 12 to 60 against 14 to 131 in four
alternating ones, which ranks nothing. The spare is asked after 15 ms, not sooner, or a busy gateway would always ask it.

The same commit lets a busy ledger send an entry once 32 commands would have gathered, instead of always waiting 8 ms. That
matters only above 4,000 writes a second, which four cores could not hold; it has not been measured.

## 10,000 writes a second, alone

A quiet 32-core virtual machine, 24 stores on 72 replica processes, 10 million edges (585ae9f, with timers patched into the gateway). A write has two or three quads, often in two
stores, and a fifth are read back. One run each, in this order; the last two changed one line. Times are in ms.

| | Seconds | p50 | p99 | Staging p50 / p99 | Ledger p50 / p99 | Replicas' cores |
|---|---|---|---|---|---|---|
| As it is | 40 | 15.2 | 40 | 2.5 / 12 | 11 / 25 | 10.1 |
| Raft entries not spaced | 20 | 14.2 | 45 | 2.6 / 14 | 8.9 / 26 | 9.3 |
| Each log synced at most every 3 ms | 20 | 15.5 | 101 | 3.8 / 13 | 10 / 24 | 8.5 |

The two inner columns are one gateway's last 50,000 writes. **The goal of 20 ms is missed, and neither change helps.** Gateways took 4.7 cores and the ledger 1.3, and no thread
was a third busy. But the one disk was always busy, with 36,000 writes a second from all the logs, and the ledger's syncs share it. An entry also crosses about ten threads, on a machine
that had 27 to 41 runnable at the moments sampled and lost 4 to 9% of its time to its host. Replicas' young collections took 12 ms at the median, which is why the spare voter is now asked by the
usual staging time and not after 15 ms; that change was not measured apart.

Commit 0f2222e, with seed 41 and a quiet host, had a p50 of 11.7 ms and a p99 of 25.2. We also tried the folders on tmpfs, to test the guess about the disk. But the host
took a third of the cores' time in the run on disk and an eighth in the other, and both refused writes, so the guess stands untested.

A write waits for the entry under way and then its own, so two entries in flight is what we would try next. After that, the design below.

## Not built

[Patient writes](patient-writes.md) came later, and took the other way: more latency for less CPU.

Putting a small write's quads in the Raft entry would remove every sync on replicas, and by the table above about half of
a write's cost. But an acknowledged write would then rest on the ledger alone for a while, and a lost ledger could not be
rebuilt from replicas.

## An hour of inserts and deletes

One core held the stand-in at a million edges in four processes, 100 queries a second, and 150 writes a second of five quads, each insert
deleted again about two minutes later (1e86e17). All 558,000 writes were acknowledged, and no answer was wrong.

| Minutes, about | 15 | 21 | 34 | 40 | 59 |
|---|---|---|---|---|---|
| Query p50, ms | 3.5 | 2.5 | 1.4 | 1.5 | 1.4 |
| Live heap of the process with 20 replicas, MB | 64 | 70 | 66 | 73 | 75 |
| Live heap of the one with the gateway, MB | 162 | 192 | 218 | 228 | 236 |

The gateway's growth was its cache of shapes filling, each of which holds the catalog that it was planned on. It was 222 MB at the end. The disk
grew by the replicas' logs, which keep 16 MiB each. One query failed in the cold first minutes, and 30 when the whole machine ran out of memory.

## What reading Ratis's source found

- After a failed write to its log, Ratis keeps the entry in memory, never writes again, and tells only `notifyLogFailed`. It
  then acknowledges the leader's repeat of that entry. A member with a full disk counted towards commits that it did not hold (fixed in 1e86e17).
- It rests between failed appends, but not between failed snapshot transfers. `RaftSender` now does.
- Its atomic file stream renames the file into place even after a failed write, so a snapshot that did not fit became the newest. It then asks for a snapshot again after every entry.
- It deletes no snapshot that lacks a digest, and we delete the digests at each start. Nor does it delete a failed transfer's folder. (All fixed in b8f59df.)
