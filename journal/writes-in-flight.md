# How many writes a gateway has in flight

*Superseded by [one scheduler](scheduler.md), in which a commit holds a permit.*

**Problem.** A write keeps its place in its lane while it waits for its commit, and a lane ran at most 96 for each event loop. At 25 ms a commit that is 3,840 writes a second for a loop, however idle the ledger is. The writer's own bound, 16 MiB for each store, was never reached.

## Options

- **A write stands aside during its commit.** Not built. The lane would no longer see a slow ledger, which is what makes it refuse on arrival.
- **A much larger width.** Not built. Every write that ends widens the lane, so it would be wide open when overload began.
- **A width that stretches** won. Past 96 it grows only while the lane is over half full, writes end within 150 ms, and the loop is not behind. Otherwise it narrows again.

The first version narrowed by one for each slow write. All in hand turn slow together, so the lane collapsed, and a simulated ledger at twice its capacity did only 92% of what it could. Narrowing for every second one keeps that above 95%.

## Measured

Three nodes, one gateway and the clients shared four cores of a busy machine. Each client sent one triple at a time, and rested a second after a 429. Each figure is from one run.

| Lane | Clients | Writes a second | Their p99 | 429s a second | Slowest 429 |
|---|---|---|---|---|---|
| Fixed | 600 | 8,500 | 104 ms | 98 | 17 ms |
| Stretching | 600 | 10,300; 11,400 | 110; 104 ms | 0 | |
| Fixed | 4,000 | 8,100 | 174 ms | 3,400 | 42 ms |
| Stretching | 4,000 | 12,800; 11,600 | 380; 409 ms | 1,900 | 240; 339 ms |

So under overload half as many again get through, and both they and the refusals take longer.

## Retries

Only the writer sends a commit again. The gateway's two loops repeat reads: `ConflictRetry` evaluates an update anew when what it read has changed, and `StoreRetry` repeats a read of a store that is down.
