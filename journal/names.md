# One meaning for each word

**Problem.** Six words each named two or more things. "A copy was lost" could mean a replica or a gateway's serving copy, and "the planner" a node or a search for a join order.

**Decided.** Each word keeps the meaning that it has in most of what users type. No option, field, metric or file was renamed, so `rebalance --copies`, `planner=baseline`, `hindsight_work_cells_total` and the faults `move-copy` and `read-only-copy` remain exceptions. So do the fault checker's cells, which are named in its data.

| Word | Means | In older entries also | Which is now |
|---|---|---|---|
| copy | A serving copy | A shard on one node | replica |
| cell | Nodes that hold every shard | What has a learned plan; a row of a view | class; subgroup |
| planner | The role | The search for a join order | optimizer |
| waiver | A store's state after a forced start | That start; what `ledger-waive` did before [the kept log](kept-log.md) | forced start; bypass |
| stray | A graph without a home | Text that is no token | bad token |
| feed | The commits that gateways follow | `/changes`; what fills a view; what fills a load | change stream; input; inlet |

## Where updates are evaluated

These were weighed on paper.

| Option | |
|---|---|
| In `engine/query` | Queries would depend on the writer. |
| A module that also retries and commits | Both need admission, rights and idempotency keys, which are the gateway's. |
| **A module that only evaluates** | Chosen. `engine/update` sees a request through `UpdateContext`. |

## Twins and dead code

A search for runs of six like lines gave 794 pairs, nearly all of them constructors, options and signatures. Comparing whole method bodies with their variables renamed found most of the real twins, which were shorter.
Dead methods were found from the class files, since a search by name misses one that shares its name with another.
