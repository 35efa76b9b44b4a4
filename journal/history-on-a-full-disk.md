# History on a filling disk

**Problem.** Changes and rollback states compete with writes for room. The largest shard's oldest changes went first, whoever needed them, and nothing warned: the disk's alert waits for nine tenths, but history can end on a disk that is half empty.

| Option | Verdict |
|---|---|
| Keep all history, and refuse loads | [Built and undone](bugs/large-history-gives-way-to-writes.md). Ordinary loads were refused. |
| Replicas infer a backup's place from its reads | Not built. A gateway answers a reader who keeps up from memory, and otherwise asks one replica of each shard. |
| The ledger keeps each backup's place | Not built. Each note would take a version, which the backup would then read, so no cluster would ever be idle. |
| **The gateway tells the replicas** | Built. It costs one small call to each replica every ten seconds, for each backup. A lost note only keeps more. |

**The order.** `ChangeBudget` gives a process's room to unread changes first, and shares the rest among the read ones. If unread changes need more, rollback states go. Unread changes may take the states' assured tenth as well as their own, so history as a whole is assured of no more than before, and writes keep their room.

**The marks** are names of empty files beside the changes, so they outlast a restart while the backup is down, which is when they matter. A new replica gets them with the listing of its peers' history. Only `--follow` sets one, since a single run may never come again.

**The alert** goes by the share of their room that changes or states take. Dropping one large load lowers that at once, so a node holds its peak for 15 minutes.

**Costs and limits.**

- A follower that was stopped for good counts as lagging for a week. On a filling disk that can cost rollback states.
- One load of over a quarter of the room can fill it before anyone reads the alert.
- The order holds within a node. Nodes that share a disk each apply it to their own part.
- It was tested on simulated disks, and not measured under load.
