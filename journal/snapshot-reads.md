# How a query learns the newest version

**Problem.** Every query needs the newest committed version, 30,000 times a second, with a p99 budget of
40 ms for the whole query. Losing any one ledger member must not show in it.

Measured with `LedgerLoad` (in the ledger's tests): three member processes, two clients, 30,000 snapshots
and 1,500 commits a second, open loop, 30 s. Every snapshot is checked against all versions acknowledged
or returned before it. The machine had 32 virtual cores and other work on them (load average 5 to 8 in this table).
In the faulty runs the leader gets SIGSTOP for 2.5 s in every 5.

| Read | Fault | Snapshot p50 | p99 | max | Write max | Failed or stale |
|---|---|---|---|---|---|---|
| Raft's linearizable read | none | 0.99 ms | 5.0 ms | 27 ms | 29 ms | 0 |
| Raft's linearizable read | leader paused | 1.01 ms | 619 ms | 878 ms | 893 ms | 0 |
| Leaderless | none | 0.51 ms | 1.1 ms | 9 ms | 21 ms | 0 |
| Leaderless | leader paused | 0.52 ms | 1.3 ms | 12 ms | 710 ms | 0 |

Both share rounds and pacing; commit `9e72f43` has both, Raft's behind `-Dhindsight.ledger.raftRead=true`.
Raft's read waits out each election. It is also twice as slow with no fault: it needs a round of heartbeats,
which queue behind appends and their fsync. The leaderless read won and the other was removed.

## What the leaderless read needed beyond "the highest version of a majority"

- **Knowing a version must include its changes.** A follower has the log entry but not the commit index.
  Told only "version 10 exists" just before the leader pauses, it could not bring a reader's catalog
  to 10 until after the election, which is the very stall to avoid. So each member has a `Feed` of encoded changes beside
  the Raft log. The leader fills it before it acknowledges, and so do readers that write back.
- **Replicas read the feed too.** Otherwise a query could name a commit that no reachable member will tell a replica about.
- **A repeated write is spread again.** It makes no new version, but the first attempt may never have reached a majority.
- **Ask two of three.** The third is asked after 4 ms or a failure, and whoever answered is asked first next time. That
  saves a third of the messages, and a pause costs one round 4 ms.
- **Retries are counted, not timed**, so a gateway that was itself paused does not wake to expired deadlines.

## Hundreds of gateways

The design proposed relays. They add a hop and a role that can fail, so for now members only tell
readers to slow down: 50 µs between rounds for each busy reader, which caps all rounds at 20,000 a second.
The first guess, 20 µs, asked more of a member's one event loop than it can do on this machine. With 200 clients in one
process, snapshots took p50 70 ms and p99 449 ms at 20 µs (load average 45), and 30 and 207 ms at 50 µs (load average 97),
with none failed or stale. Neither run had the cores to say what 200 real gateways would see.
Each busy gateway still receives every record, from two members. That fan-out is where relays would be needed; it has not been measured beyond this.

## A slow leader must not be made slower

With the machine at load average 108, 10,000 commits a second fell 20 s behind, and a second run ran out of memory in
the load generator. Reading the client showed two faults: it had no bound on open commands, and each command that waited for a
slow leader was offered to the followers every 25 ms. Retries now back off to 250 ms and a client refuses its 20,001st
open command. That overload was not repeated afterwards.

## What the members' CPU goes on

We guessed that commands would cost and entries would not. It is the reverse: an entry passes through about ten
threads of Ratis across the members, and three fsyncs, whatever it holds. Cores used by all three members
at 1,500 commits a second, no reads, 40 s after starting:

| Spacing of entries | Cores | Write p50 | Load average |
|---|---|---|---|
| none (one in flight) | 1.49 | 6.6 ms | 42, which itself spaced them out |
| at most 3 ms | 1.87 | 4.9 ms | 23 |
| at most 8 ms | 1.39 | 8.3 ms | 21 |

These are too noisy to rank finely, and a profile showed why they are all high: half of the samples were
the JIT compiler, because code that runs once per entry takes minutes to reach its thresholds. After four
minutes, with 30,000 snapshots a second as well, the three members used 0.74 cores (load average 67). The first compiler
tier alone was no cure: 1.86 cores with reads. We kept 8 ms, scaled by the size of the last batch so that a lone writer never waits.

The profile also found Ratis listing the snapshot folder on every append for as long as there is no
snapshot. `LogStateMachine` now remembers the answer.
