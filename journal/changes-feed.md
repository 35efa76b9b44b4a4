# The feed of changes

**Problem.** Nothing kept a write for long: the ledger's feed lasts a minute, a staging log 16 MiB, a load's files two minutes. So an accidental delete could not be undone after 11 minutes, every backup was whole, and nobody could follow the data.

## Where the log lives

| Option | Verdict |
|---|---|
| Keepers keep the ledger's log for a week | Not built. It lacks loads, staged writes, `--no-copy` stores and what a clear removed, so replicas need a log anyway. And 72 keepers would each hold every store's writes. |
| The gateway turns each clear into deletes | Not built. A drop would cost as much as a load, and conflict with every write. |
| **Each replica keeps what it applies** | Built. It covers every kind of write, grows with the cluster, and data stays in its store. |

Each commit names the one before it in its shard, and the catalog names the last, so a gap always shows. A shard that is split off begins its chain at its parent's last commit, so it links the parent's files and hides its sibling's subjects.

- **No sync of its own.** A commit waits in memory until there are 128 KiB. The one rule is that it is saved before the shard's data flushes it; until then a restart applies it again. Keeping old staging logs would not do: the data can be durable ahead of them.
- **Loads are hard links.** A clear of up to 512 KiB is listed as deletes. A larger one links the whole shard, and a thread then extracts the cleared quads if they are under a quarter of it. Dropping 200,000 triples of 10 million kept 2 MB a shard.
- **Times, homes and keys stay in the ledger,** since a claim or a write that only uses a key reaches no shard. That also leaves links, deliveries and the gateways' feed as they were. A week of times adds under 3 MiB to its image, at the price that old ones are rounded up within their second.
- **Blank nodes are `<_:x>`.** Jena 6.2.0's patch reader takes two characters off a label that is written `_:x`, which would merge nodes.

## Cost

24 stores on three nodes and three cores, 750 small writes a second, sampled with async-profiler. The machine was shared: all servers took 1.42 to 1.57 cores with no reader and 1.51 to 1.83 with one, the last while still warming up. That noise is larger than the feed, so these are the samples in its own code, without its share of system calls, wake-ups and collection.

| Part | Cores | For each write, on all three replicas |
|---|---|---|
| Adding a commit | 0.002 | 3 µs |
| Deflating and saving | 0.008 | 11 µs |
| The ledger's times and homes | 0.001 | 1.5 µs |
| Checking the disk's share, whatever is written | 0.009 | 0.00012 cores a replica |
| A reader who keeps up | 0.006 | 8 µs |
| The same, asking the replicas at each poll (2baf5710) | 0.013 | 18 µs |
| `hindsight changes --follow` itself, the whole process | 0.026 | 35 µs |

A write took 2.1 ms of CPU there, so keeping it adds 0.7%, or 1.4% with the fixed part. Deflating and saving are most of the first; deflating stays because the disk's share decides how far back the feed goes.

I had guessed that asking the replicas would miss the target of 0.1 core. It does not, once a poll gathers writes for 100 ms and asks only the shards that the catalog shows to have changed. Taking the tail from the records that a gateway hears anyway was kept: it makes no call to a replica, where those calls grow with the shards, and it wakes none that gets its commits in batches.

30.4 million quads of loads and a replacement, 2.55 GB, streamed in 23 s through a gateway with a heap of 700 MB and replicas with 400 MB. That is 1.3 million a second, the rate of an export on the same cores. With one replica killed and another paused meanwhile, the same answer ended whole; 4.8 million `D` lines came twice, since each replica has cleared quads in its own order.

## Found on the way

A token's rights left out dropped stores, so its feed would have passed over a drop in silence. Reading the code found that, and a test now has it.

## Fault runs

Each shared three or four cores with its driver.

| Seed | Cluster | Faults | Replays | Result |
|---|---|---|---|---|
| 1 | 4 nodes, `--no-copy` | Drains, a kill, a reload, a dropped store, a mirror, a refused waiver, a move | 19 equal; 1 gone, after the drop | The feed held. **20 heavy panels ran past their 10 s** after all nodes had restarted. They took 9 s on the cold cluster before any fault too, so the cores are the likely cause; that was not run without the feed. |
| 3 | 4 nodes | Pauses, partitions, a split, an old ledger and two rebuilds | 9 equal | Held |
| 2 | 3 nodes, disks of 1 GB | Emptied, rolled-back, decaying and full disks, power cuts, three splits | 30 equal; **1 gone** | Four shards each counted their parent's files, which pushed the oldest out of the share. A file now counts once. |
| 2, again | The same | The same | 28 equal; **2 gone** | One write's files were missing on all three replicas. The logs suggest that decay had damaged them unseen before the other disks were emptied: only a read checked them. They are now scrubbed. Two panels also ran past their 10 s, before the first fault. |
| 2, with the scrub | The same | It stopped at its first power cut, where `umount` found a disk busy | 7 equal | Unfinished. Two panels were late again, in the first 45 s. |
| 2, on e516b3ce | The same, on four cores | All of them | 33 equal | Held. The scrub reported damage 869 times. |
| 41, with the fix below | The same | The same kinds | 35 equal | Held |
| 2, with that fix | The same | All of them | 30 equal | Held |

Seed 2 is `faults --seed 2 --duration 7m --settle 0 --nodes 3 --shards 1 --reads 15 --writes 10 --clients graphs --loop-disks --faults empty-disk,rollback,cut-short,decay,power-cut,full-disk,split-shard`.

**The scrub alone was not enough,** though the run with it held. Only memory knew that it had deleted a load's files, and those leave no gap among the commits. A node that was killed before it fetched them never did, until somebody read them. Reading the code found that, and a case in `RetainedChangesTest` failed for it. A log that starts with anything in it now compares its files with its peers'.

The busy disk and the late panels did not come again, and neither was traced. The first may be the checker's: it takes a killed node for gone once it has one thread and no command, and Linux closes its files only after that.

## Not done

- Nothing ran above 10 million triples a store. A load that takes more than the log's share is gone once it is merged, and its readers need a new export.
- `since` is only a number. A cluster that is wiped and filled again at the same address has other writes under the same versions, and the feed cannot tell.
- No fault run forced a start; `ChangesTest` does. The checker does not know the disks' sizes, so with `--loop-disks` a run that writes over 100 MB of changes to a node reports their expiry as a loss.
