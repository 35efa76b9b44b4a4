# Writes that are not staged

*Superseded by [the kept log](kept-log.md), in which every small write travels.*

**Problem.** Writes at 5% of the query rate took a third off a small cluster's peak, and their median had risen from 5 to 22 ms to about 50. [Patient writes](patient-writes.md) had shared what could be shared.
A write still made three rounds in turn, each with its own wait: stage, commit, confirm. Its quads already travelled in the commit record, for the serving copies, so the first round only proved that the store was alive.

## Who takes a commit to the replicas

Counted, not measured: packets for one write of 1.6 shards, on 13 nodes at 500 writes a second, with a Raft entry every 20 ms.

| Option | Packets | Outcome |
|---|---|---|
| Stage, commit, confirm | 16 | Stays for lone, conditional and large writes, and for `--no-copy` stores. |
| Commit first; the gateway delivers | 10 | Kept for large clusters, and whenever the leader fails to. A gateway has one write at a time, so it batches nothing. |
| **Commit first; the leader delivers each entry** | 6, of which the gateway has 2 | Kept up to 16 replica nodes for each of the leader's cores. A node gets one packet for an entry and syncs each shard once. Past that the leader would be the limit: 100 nodes would take 8,000 packets a second. |
| Replicas take commits from their gateway's rounds, and marks of what is synced ride back on rounds | 2 | Not built. It adds three legs of paced rounds, about 13 ms and more through relays. A node with no busy gateway would have to poll, which costs what delivering does. |
| One journal for a node's shards | 1.3 fewer, and as many syncs | Not built. It is worth about 1% of such a node's core, and nothing where each replica is a process. A shard's folder would no longer be whole by itself. |
| A node holds its shards' replies for one packet (28a490e6) | 1.3 fewer | Removed. Counted on the wire, 6.35 became 6.28: a busy loop wakes late enough to join them anyway. |
| The third voter gets its commits late, in bunches | 0.5 fewer | Not built. Its readers would wait, unless it could say that it has some. It would save one of a shard's nine wake-ups for an entry, and is what we would try next. |

Counted on the wire, with seven processes on four starved cores and 250 writes a second, all packets between nodes fell only from 7.4 to 6.3 a write, read-backs and Raft included. One run each.
So the counts above overstate what a busy cluster saves: its packets are joined by the waiting.

## What it gains

A quiet 32-core virtual machine, 24 stores, writes of two or three quads, of which a fifth are read back. 3cd6e8a against 625aaac, which also has [the cheaper feed](feed-cost.md) and other work.
One run each, 12 s after 50 s of warm-up, with both clusters at once on cores of their own. Thread CPU in µs a write, without the compilers, which were still at work.

| | 72 replica processes, 2,500 a second | 500 | 13 gateways with replicas, 2,500 | 500 |
|---|---|---|---|---|
| All roles | 1,998 → 1,611 | 3,648 → 3,241 | 2,625 → 1,653 | 4,320 → 3,100 |
| Log threads | 314 → 247 | 768 → 464 | 220 → 137 | 541 → 335 |
| Event loops of the nodes with replicas | 597 → 464 | 953 → 758 | 1,190 → 808 | 1,699 → 1,252 |
| Times that a thread ran | 21 → 15 | 46 → 35 | 15 → 10 | 41 → 26 |
| p50, ms | 55 → 28 | 49 → 24 | 62 → 26 | 47 → 19 |
| p99, ms | 81 → 44 | 76 → 41 | 132 → 46 | 74 → 34 |

The last two columns' middle rows leave out the three ledger nodes. The gateway's own delivery was not timed.

**The goal of 0.5 ms is missed by three times or more.** We had reckoned on 0.8 ms from the counts, at 50 µs for a wake-up. A thread that wakes 50 times a second finds cold caches and half-compiled code, and takes about 100.
Profiles of a replica and a gateway are flat. About one core goes whatever the rate, so one more write costs 1.2 ms among 72 processes, against 1.6 before.
What is left grows with entries times processes. Entries are now 20 ms apart and were 25, which raised the ledger's cost by a fifth. Spacing them wider would buy CPU with the latency that this won back.

## What staging had been doing

[We had turned this design down](rebuild.md#the-last-writes) for two reasons, and met three more.

- **A dead store cannot be answered "not applied".** So a gateway skips staging only while its writes overlap, for shards that confirmed one in the last 10 s, and stops after 500 ms of silence. A lone writer sees what it always did.
  The ledger keeps at most 8 MiB for a shard and 64 MiB in all. Past that it refuses, and the gateway stages.
- **A rebuild would tear a write** that one shard had applied and another never heard of. So each shard logs the other shards' batches too, and a rebuild stages those where they are missing. That costs the square of the shards, so it is bounded at 64 KiB.
- **The log forgot.** With one store down, the other could trim the only record of such a write. Staged writes had the same hole, through their links. A replica now asks the ledger before it deletes a file, and keeps just the files with commits that another shard lacks.
- **Voters could never change under load**, because a commit with no holders is safe only once it is reported, two seconds later. But it is acknowledged by a majority of the voters of its time, and one change of voters keeps enough of any such majority.
- **A conditional write stays staged.** Staging makes its voters apply what it read first, so that no rebuild keeps it without that.

## Under faults

`RandomFaultsTest` passed 1,500 seeds for each way of delivery. `hindsight faults` with seeds 9104 and 9306 (the leader delivers) and 9205 (gateways do, through relays) lost and rolled back the ledger, and took stores down.
No promise was broken in 24,856 acknowledged writes and nine rebuilds. The checker cannot see which writes were staged.

## Left open

A write that a query saw, and that was never acknowledged, can still be dropped by a rebuild. Hiding a version until its replicas have it would let a dead store stop every query.
Asking the gateways for their recent records would help only if they outlive the ledger.
