# The cost of an entry

## The problem

At 15,000 queries and 750 writes a second, the default local cluster took a quarter more CPU time than 0.5.0, for writes of 19 ms in place of 27. With [entries in lockstep](lockstep.md) the leader makes about 120 a second, and each wakes 24 of the 72 keepers.
[The last search](lean-again.md) took a keeper's 0.7 ms for wake-ups and cold caches. **That was half wrong: the code had not been optimized yet.**

## A keeper's call

Six keepers ran side by side with different JVM options. A lone writer called them all equally, about 100 times a second. The five cores were crowded by other work, so only figures of one table compare.
These are ms of CPU time on a keeper's loop and thread, in periods of 20 s.

| JVM options | 1st | 2nd | 3rd | 4th | 5th | 6th | 7th | The optimizing compiler, in all |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| Writes in the period | 641 | 897 | 885 | 1,076 | 1,174 | 1,138 | 1,269 | |
| The defaults | 1,317 | 1,241 | 1,177 | 1,202 | 1,016 | 798 | 811 | 1,827 |
| Optimizing six times later | 1,277 | 1,284 | 1,287 | 1,429 | 1,419 | 1,380 | 1,456 | 385 |
| Only the quick compiler | 1,066 | 941 | 963 | 1,062 | 1,065 | 1,038 | 1,091 | 0 |
| Netty, the ledger and the JDK's files and queues never optimized | 1,295 | 1,218 | 1,191 | 1,249 | 1,229 | 1,033 | 1,052 | 715 |

Optimized, a call costs 0.55 of what it does while its code still counts branches. But the JVM optimizes a method after 5,000 calls, and some of these only after twice that. So at 120 entries a second, 48 processes or more all compile the same path in their second minute, which is when the benchmark looked. With half the entries, 0.5.0 had not got so far.

| Calls before a method is optimized | 1st | 2nd | 3rd | 4th | 5th | 6th | 7th | The optimizing compiler, in all |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| Writes in the period | 1,224 | 1,130 | 1,163 | 1,178 | 1,332 | 1,407 | 1,421 | |
| 5,000 | 1,918 | 1,385 | 1,270 | 1,073 | 895 | 863 | 894 | 2,108 |
| 2,000 | 1,844 | 1,041 | 799 | 787 | 802 | 798 | 830 | 2,412 |
| **1,000** | 1,754 | 895 | 802 | 796 | 829 | 810 | 841 | 2,561 |

So on more than eight cores, local replicas and members now optimize after 1,000 calls. That saves each keeper a net 1.1 s, and ends the dear phase in a third of the time. A process took 4.7 to 5.9 s to start, against 4.5 and 4.9, and no more for a load of 400,000 triples.

## The pauses

A quicker keeper alone would save nothing, since the next entry leaves as soon as the last has settled. So the pause between entries grew.

| Pause, in ms | Before | Now |
|---|---:|---:|
| Between entries, with 72 keepers and cores to spare | 3.2 | 7.5 |
| The same with six keepers | 1.2 | 1.5 |
| Between entries on busy cores, with 72 keepers; with three | 15.9; 8.3 | 20; 14.3 |

## On 32 cores

An otherwise idle virtual machine ran the default layout at 10 million edges, seed 6611, once for each build: 70 s at the peak, and then 15,000 queries and 750 writes a second. The new build had the earlier optimizing and the pause of 7.5. Times are in ms, and no answer was wrong.

| | CPU time a query | Queries' p99 | Writes' p50 | Cores of gateways; replicas; ledger |
|---|---:|---:|---:|---|
| At the peak: 0.5.0, 54,500 a second | 0.335 | 19.5 | 64.8 | 12.3; 4.7; 1.2 |
| The new build, 69,400 | **0.257** | 15.6 | 47.6 | 12.4; 4.0; 1.3 |
| At 15,000, just afterwards: 0.5.0 | 0.585 | 6.5 | 27.5 | 4.8; 2.7; 1.2 |
| The new build | **0.557** | 6.1 | 19.3 | 4.5; 2.7; 1.1 |
| Half a minute later: 0.5.0 | 0.559 | 5.9 | 26.4 | 5.0; 2.3; 1.1 |
| The new build | **0.529** | 4.6 | 19.3 | 4.6; 2.2; 1.1 |

The earlier optimizing was not taken out on this machine, so its share is known only from the keepers above. The same cluster then changed one setting at a time, twice each, for 5 or 6 s. Equal settings differ by a tenth, mostly through the compilers.

| Setting | CPU time a query | Writes' p50 | Kept |
|---|---|---|---|
| At 15,000 a second, as above | 0.562, 0.505 | 20.4, 19.3 | |
| The old pause of 3.2 | 0.582, 0.567 | 15.3, 15.2 | No |
| [Patient rounds](query-batches.md) twice as far apart | 0.508, 0.555 | 19.5, 20.4 | No |
| Three times as far; the queries' p99 was 6.7 and 9.3, against 7.6 and 6.2 | 0.506, 0.534 | 19.8, 20.4 | No |
| Loops never rest | 0.515, 0.494 | 19.5, 19.3 | No, but it is worth a longer trial at moderate rates |
| Spare keepers are called every 450 ms, not 200 | 0.548, 0.543 | 20.0, 19.7 | No |
| At the peak, with the old pause of 15.9 | 0.229, 0.231 | 44.3, 44.5 | |
| With 20 | 0.229, 0.209 | 51.5, 55.0 | Yes |
| `--nodes 3` on eight cores at 15,000 a second, with the old pause | 0.348, 0.326 | 25.6, 24.6 | |
| With the new one | 0.295, 0.311 | 31.9, 32.5 | Yes |

So on busy cores a write now waits 7 to 9 longer, which saves up to a tenth of the CPU time. In 0.5.0 it waited longer still.
**What limits it now** at this rate is the gateways' 22 loops. They take 3.6 of the 8 cores, and wake twice for each query.

## Tried, and not kept

| Change | A warm keeper's call |
|---|---|
| Reading, syncing and answering on one thread. It was measured by syncing on the event loop, which a stalled disk would hold. A safe form needs a connection and a loop of its own. | 0.76 of the time, or about 3% of the cluster's |
| One read buffer for each loop, in place of Netty's pool | 0.96 |
| Netty's unpooled allocator; the JVM's full inlining | 1.03; 0.97, for twice the compiling |
| `O_DIRECT`, `O_DSYNC` or both, in C | 160 to 181 µs against 186. On ext4 without a journal, each waits three times: for the data, the inode and the flush. |

An idle replica spent 6% of its time on asking for the machine's memory, which reads several files. That is now asked once.

## The codes of terms in a large shard

With `copies=off` at 300 million edges, a query took 1.5 ms against 1.1 to 1.3 in 0.5.0, though at 10 million it took less. A one-shard store has no tables on one machine, so their builds are not the cause.
A store looks up each term's code, its series and that series' first term. In a large shard each step waits for memory, and the few terms of a light query share no series.

Three nodes with 60 million edges switched the codes off and on every few seconds, under 32 clients on crowded cores. These are their loops' µs a query, in three periods.

| | With codes | Without |
|---|---|---|
| The two nodes that are only stores | 353, 373, 355 | 307, 331, 322 |
| The gateway, with a third of the stores | 710, 780, 712 | 697, 731, 721 |

So in a dictionary of over 262,144 terms, a run takes up the codes only once it has moved 1,024 terms. Long runs and small shards go on as before. Both limits are reasoned, and neither the rule itself nor 300 million edges was timed here.

## The small first load

A profile of all six nodes, beside one of 5d7bee32, has no single cause either. Of 39 CPU seconds, work that is new since then has 1.5: judging whether each file is a bulk write, labelling folders with their cluster, and listing history for peers. The compilers have 2.3 more, and the rest follows the longer time.
