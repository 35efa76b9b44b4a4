# Discarding a branch of the same history

**The problem.** After disks are put back, two branches can give the same versions to different writes. `salvage --discard` only ended the fence, and left it to each replica to take the lost commits out of its folder. A replica cannot always tell which those are, nor whether the salvage has saved them. So the discard was [refused](bugs/discard-refused-after-late-keeper.md), or [the store was fenced again](bugs/late-replica-fences-again-after-a-discard.md).

| Option | What it moves | If it is interrupted |
|---|---|---|
| Export the present branch, and load it into new shards | The whole store, to every replica | The present branch exists only as the export. This once lost a write, and was undone. |
| List the saved folders in the ledger's entry | The late folders' shards | Nothing is lost. But the list must stay in the ledger's state for as long as a node may return. |
| **Have the nodes set the saved folders aside, and then end the fence** | The late folders' shards | The store is still fenced, and both branches are still on disk. Either choice can follow. |

We took the third. It needs one request, `SetAside`, and no new ledger rule.

**Which folders go.** `LateFolders` reads each folder's log. A folder goes if it is ahead of the present branch, has another write in the place of one of that branch's, or is of a shard that the layout lacks. Where a lost log has written to the shard, a folder stays only on evidence: the present branch lists its last commit, or its node keeps the log and has left none behind. Commits that the ledger has forgotten count as listed if most voters, and at least two, have them.

**Why no write is lost.**

- Each folder's writes are in a patch before it is named, and it is moved, never deleted.
- The request names the folder's last commit and that commit's write. A node refuses it if the folder has changed.
- Each shard must keep a folder with all that the present branch has confirmed. If a folder goes for mere lack of evidence, one that stays must have the shard's very last commit.
- With a lost log of the same history, every node of the store must answer. The discard lifts that log's fence for good, so a silent keeper's folder could later join unchecked.

**Cost.** Queries and writes pay nothing. A salvage with a lost log now fetches the log of each folder of the present history once more. A replica whose folder goes copies its shard from a peer.
