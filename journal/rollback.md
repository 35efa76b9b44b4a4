# Rolling back, and dropping, a store

| Option | |
|---|---|
| Export before each bulk write | It doubles every load's time, and gateways keep nothing durable |
| Keep old versions readable in the store | Merges could drop nothing, and every read would pay |
| Swap the old files back in | Instant, but serving copies, mirrors and replicas that lack the files would each need a new kind of commit |
| **Keep hard links, and load them again** | Chosen. A rollback is a clear and a load, which everything that follows commits already understands. |

Only the last was built. A bulk write reaches every shard of its store with one byte of marking, so all keep the same version. Keeping costs that commit one flush.
The rows travel on worker threads. The query path would have needed no new message, but gives long work a tenth of a loop.

Rolling back 10 million triples took 107 s on three cores that also ran three replicas, a serving copy's build and a compiler, where loading them had taken 28 to 36 s. That figure did not come back without the compiler.
These are single runs with three replicas and a serving copy allowed, on three cores of a shared machine, on other generated data, whose load took 24 s:

| Rollback of 10 million triples | Elapsed | Gateway's CPU | The three replicas' CPU |
|---|---:|---:|---:|
| After a replacement, with 1 GB replica heaps, under a profiler | 30 s | 27 s | 49 s |
| The next one | 27 s | 29 s | 43 s |
| With 256 MB replica heaps, just restarted and still merging, under a profiler | 52 s | 36 s | 113 s |

Of the gateway's samples 88% were in building segments, as in any load, and 7% in reading the kept rows. On the replica that gave them, that reading was 32%, preparing the new segments 19%, and merges 47%.

So the rows no longer travel. The replica merges the kept state into one segment, as it does for a serving copy, and the gateway only counts what that holds, for the catalog, and ships it as a load's file.
Shipping the kept files as they are would spare that merge, but they have deletions and cleared graphs, which a load's files cannot.

Ten million triples in one shard were replaced by a wrong file and rolled back, twice, on three nodes that shared three cores of a busy machine (so these are hints). Eight clients sent up to 200 queries a second, and two wrote to another store.

| | Replacement | Rollback | Gateway node's CPU | The other two nodes' CPU |
|---|---:|---:|---:|---:|
| Rows, built again on the gateway | 6.6, 3.3 s | 26.6, 21.0 s | 42, 35 s | 25, 24 s |
| One finished segment | 4.2, 3.3 s | 15.8, 14.8 s | 21, 20 s | 17, 13 s |

The CPU times include the traffic, and the serving copy taking the load in. No request failed, none took over 0.5 s, the other store kept all its writes, and a count and a sum over the store were as before.
We had hoped for under 10 s; what remains was not profiled. `hindsight faults --seed 27001 --faults store-life,split-shard,kill,pause` passed on the new way.

A replacement clears the graphs that its snapshot knows, and conflicts with any new one, or a write that made a graph would survive in part. Its files stay prepared, so another attempt is cheap.

`drop-store` is a change of layout and not a clear, so it works when the store's nodes are dead. Serving copies rely on graphs keeping their homes, so the names stay with the store's id.
The first version ended only running copies; one that was on disk meanwhile would have served the dropped rows again. The drop now counts as its shards' last commit, which no copy can fetch.
