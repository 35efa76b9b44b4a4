# A tick that follows the load

*Superseded by [entries in lockstep](lockstep.md).*

## The problem

The [tick](write-wake-ups.md) was 16 ms in any small cluster. With `hostile` filling four cores, on three nodes, the 450 writes a second took about 110 of a query's 361 µs. Raft's threads were most of that, and their cost is for each entry, whatever it holds.

## The decision

The leader reads each second how busy the cores are that it may use. Up to 40% the tick is 0.5 ms for each keeper, and at least 16 ms, as before. From there it widens, to 40 ms at 70%. A lone writer still never waits.

Four cores of a shared machine, three nodes, writes at 5%, one run each. The workloads differ, but the two followers answer no query.

| | Writes a second | The followers' cores | Their µs a write | Raft's own threads on the leader, µs a write |
|---|---:|---:|---:|---:|
| 16 ms, `hostile` | 450 | 0.76 | 1,700 | 380 |
| 40 ms, `hubs` | 510 | 0.59 | 1,150 | 250 |

The price is 12 ms more for a write on a busy machine.
With 72 keepers the tick stays at 36 to 40 ms. A narrower one would be paid by the keepers' machines, which the leader does not see. [It has since been halved on idle cores](cpu-by-thread.md#2-the-tick).

**A least tick of 8 ms was tried (fe5b1faa) and taken back.** At only 500 writes a second, in their first minute, three nodes took two of their four cores, which is enough to widen the tick again. The median was 24 ms. A simulated scene of batched deliveries also failed with it.

The time that the leader's thread waits for a core was turned down as the signal, on paper. In a virtual machine a thread that wakes often always seems to wait.

## What is left of a write

Six nodes and the driver on four cores took in 5,100 of 6,000 writes a second, at 0.66 ms each, in their second minute. By a profile of five of them:

| µs a write | |
|---|---:|
| Compilers and collectors | 105 |
| The gateway's handler and reply, with reading one in five back | 59 |
| Two copies applying it; folding, and building again | 43; 38 |
| Members executing it, two of three | 25 |
| Replicas applying it; their merges and chores | 24; 40 |
| Raft's other threads | 30 |
| The leader | 14 |
| Event loops, packets, syncs and the rest | 120 |

No method of ours has over 7. The kernel's sends and wake-ups are the largest single part. So 0.4 ms may be within reach once the compilers are done, but **it, 12 ms and a peak of 25,000 were not shown**.
A write still waits in turn for its bunch, half a tick, and four syncs: the entry, the keepers, the mark and its audit line.
