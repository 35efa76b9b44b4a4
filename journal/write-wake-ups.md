# Waking fewer nodes for a write

*Superseded for the length of the tick by [a tick that follows the load](tick-by-load.md).*

The aim was 25,000 small writes a second on 32 cores, and at 6,000 a second 0.4 ms of CPU each with a p50 of 12 ms, on 24 stores with a process for each replica.
**The CPU is probably still missed, at about 0.6 ms, and the p50 certainly is.** In that layout the two exclude each other: see [the roofline](#the-roofline). The peak was not measured.

## Method

All 80 JVMs and the driver shared four cores of a busy machine, so the cores were nearly full and latencies mean nothing. Threads' CPU time and runs are from `/proc`, and stacks from async-profiler.
Each figure is one run of 8 to 12 s, in the first minutes of its processes. With so few cores the JVMs also optimize six times later than on 32.

```sh
hindsight cluster up --dir c --copy-memory 300m $(hindsight bench stores)
hindsight cluster status --dir c --json >s
hindsight bench load --status s --edges 200k --seed 41
hindsight bench writes --status s --edges 200k --seed 41 --draws 500 --rate 2500 --warmup 25s --duration 12s
```

## Where it went

At 627170d0 the replicas took 2.4 cores whether 1,000 or 3,000 writes a second were offered. The server took 3.4 in all, and took in only about 450 of the 1,000.
So the cost was not work but wake-ups. A process that wakes 30 times a second finds nothing in the caches, and runs code that still counts its own branches for the compiler.

| One of these | Costs, ms | Of which |
|---|---|---|
| An entry at a keeper | 0.55 to 0.7 | Its event loop wakes twice, for 0.3. The write and sync in C, alone, take 0.2 |
| A delivery at a replica | 0.4 | The same, however few commits it holds |
| A Raft entry at three members | 4 to 5 | Two thirds in Ratis' threads. A tick makes two entries |
| A write's own work, warm | about 0.2 | Gateway 0.07, members 0.04, replicas 0.05, two copies 0.03. From a profile of three packed nodes |

## What was changed

Each row takes one change out of the rest, at 2,000 writes a second. The machine made 18 to 21 entries a second, where the tick allows 28.

| | Messages to keepers a second | Deliveries a second | Replicas' loops, cores | Keepers' threads, cores |
|---|---|---|---|---|
| All three | 960 | 380 | 0.65 | 0.39 |
| Without 1 | 1,500 | 410 | 0.81 | 0.53 |
| Without 2; 7% refused | 900 | 1,100 | 0.93 | 0.45 |
| Without 3; 12% refused | 880 | 390 | 0.65 | 0.49 |
| 627170d0, at 28 entries a second | about 2,300 | not counted | 1.03 | 0.85 |

1. **Call first only the keepers that an entry waits for:** the quickest majority of each named store, and of as many others as make half. The rest get several entries at once, every 200 ms, or at once when one of the first is three times later than usual.
   This is [the trial that was turned down](kept-log-cost.md), with two changes. It applies only while writes share entries, so a quiet cluster still has every write on every keeper. And the choice follows the keepers' speed.
   What counts as held or settled is unchanged. An acknowledged write is in the logs of a majority of members, and of majorities of at least half of the stores, so the third disk of its own store added little.
2. **Batch the commits of replicas that few queries read.** With serving copies that is all of them. A replica says in its answers whether it has had 16 reads in 2 s, and then gets each commit at once, as `copies=off` needs. Until then a reader has the commit fetched.
   The table has batches of 200 ms. They now end at 600 ms or 96 commits, which should save up to 0.1 cores more and was not measured. With 256, a simulated reader waited 44 ms for its replica to catch up.
3. **Deflate each entry once.** A write takes 116 bytes for 570, at 5 µs on the leader. At 25,000 a second, 72 keepers on one disk would have written 1 GB a second, and as much again in zeros ahead of it. Appends of 64 KiB now write no zeros.

Smaller ones, measured only together with the above:

- A replica that gets batches reports every 4 s, not 2. Its timer thread went from 0.05 cores to 0.03.
- The audit lines of one commit share a sync, and no longer wake a timer thread. The audit threads ran 280 times a second at 2,500 writes, against 690 at 1,700.
- `LoopWatchdog` does not wake an idle loop, which was 290 wake-ups a second.
- The leader works out what stores hold only when a keeper has answered. A keeper does not decode the entry that it has just written, or compare records that it has not changed.

With all of them the server took 3.2 cores for 2,500 writes a second with none refused, and 3.5 for 4,300. That is 1.25 and 0.83 ms a write, and about 0.6 if the line is drawn on to 6,000. The compilers had 0.5 of those cores.

## The roofline

The rules fix who must wake. An entry of 100 writes named 20 of the 24 stores, so 40 keepers sync it, and Raft commits it and its mark. That is about 33 ms of CPU for each tick, of which the kernel needs about 11.

| Tick | Ticks' CPU at 6,000 writes a second, ms a write | The kernel's part | With a write's own 0.2 | p50, about |
|---|---|---|---|---|
| 36 ms, as now | 0.15 | 0.05 | 0.35 | 26 ms |
| 18 ms | 0.3 | 0.1 | 0.5 | 17 ms |
| 8 ms | 0.6 | 0.2 | 0.8 | 12 ms |

The p50 is computed, as half a tick, four syncs in a row and the messages between. The gap from 0.35 to 0.6 is the compilers, the spare keepers, deliveries, cold merges, and 0.15 cores of timers.
So a p50 of 12 ms would use up the whole 0.4 ms with perfect keepers and a perfect Raft. The tick stays at 36 ms, since queries share those cores and do not wait for it.

## Tried, and not kept

- **A tick of 18 ms.** At 1,700 writes a second keepers got 1,800 messages, and their loops and threads took 1.25 cores; at 36 ms and 2,500 writes it was 1,150 and 1.05. That is less than the table above predicts, but the machine's load differed. It is worth a run on a quiet machine.
- **Only the quick compiler on replicas** (`-XX:TieredStopAtLevel=1`). An entry cost a keeper 0.51 ms for 0.68, and there is no C2 to pay for: about 0.6 cores in all, the largest gain seen. But replicas also run queries, and `copies=off` must not fall.
- **A tick that remembers the last few entries,** so that one small bunch does not bring the next entry early. The number of entries did not change.

## Not built

- A keeper's own blocking socket, so that one thread reads, syncs and answers. It would save its loop's 0.3 ms an entry, or 0.35 cores, but needs its own handshake and TLS.
- `O_DIRECT` for keepers' logs. In C, a write and sync of 8 KiB took 129 µs of CPU for 226. That is under a twentieth of the replicas' time.
- A Raft with fewer threads than Ratis', which would save up to 0.2 cores.

## Wrong guesses

- That syncs were the cost. The kernel had a sixth of the replicas' time.
- That `Outline.then` and `Leader.advance` mattered. They were 1.5% of a replica and 4% of the leader, without its sends.
- That writes' skew would leave most stores unnamed. At this tick it leaves four.

## Small clears

[A clear in a store of several shards](keeping-states.md) had to see no insert between its count and its commit. Its read now says by how many quads the graph may grow before the clear would be a bulk write.
The ledger adds up the inserts of the writes since, from the records that it keeps for conflicts anyway. A write that lists no keys, or a count older than those records, is a conflict as before.

Clears a second, and their median time, in one graph of a store of two shards on three nodes; 4 s each, and none failed:

| Clients that clear, and that insert | 627170d0 | Now |
|---|---|---|
| 1, 1 | 6, 36 ms | 41, 24 ms |
| 2, 30 | 2, 1.5 s | 40, 50 ms |
| 16, 16 | 6, 3.5 s | 303, 51 ms |

## Fault runs

Three runs of `hindsight faults` on four stores, with 20 processes on four cores, kept every promise about answers, order and durability. **All three broke promises of availability.**
Two (seed 7101, 400 writes a second) overloaded the cores from their first second. So did 627170d0, and this build with changes 1 and 2 off; the last had 368 queries run out of time in 30 s, and 627170d0 one.
In the third (seed 7102, 90 writes a second) 11 dashboard panels ran out of time, all soon after a start of the whole cluster, and nine of them while a replica was paused. Their cause was not traced.
