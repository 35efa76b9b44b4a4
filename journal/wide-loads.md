# Loads with very many names

A load's record listed every graph and predicate, with up to 2 KiB of statistics each. The record had to fit 15 MiB and the catalog 40 MiB, so data that
had arrived in several writes could not be restored in one.

| Option | Why not |
|---|---|
| Raise the limits | Every member and gateway applies a record in one go. It moves the failure, and lengthens the stall. |
| Restore in several writes | It is no longer whole or nothing. |
| Count only names against the limit | The ledger's log would replay to other outcomes, so it needs a new command. |
| **Declare names first** | Chosen. |

Past 256 KiB of names, a load widens the summary and assigns homes in commits that change no data, which is sound because a summary is only a superset. Its own record is then *vague*.
Listeners hear of a vague record as a gap in the feed, which they all handle already. Teaching each of them a wildcard would have made every future listener a chance of a wrong answer.
The price: a wide load that fails at its very end leaves its names behind.

Statistics go to the largest predicates and take a share of the room left, and namespaces become "any" if they do not fit. So what fitted one catalog fits an empty one, with no change to the ledger's rules.
The gateway also kept up to 70 KB for each predicate while it built segments; it now keeps single terms for 1,500.

Single runs, three nodes on three busy cores:

| | Before, as reported | After |
|---|---|---|
| 20,000 predicates of 200 triples, loaded and counted | failed after 65 s | 39 s |
| An `rdf:Seq` of 200,000 | failed | 11 to 15 s |
| Restoring both, with 250,000 graphs and 6.2 million quads | 7 ms for each graph, then failure | 40 s |

Found on the way: a literal of control characters is six times as long in a backup, and passed the limit on a line. And a command that starts with no catalog gave up after 2 s, before one of 200,000 predicates had arrived.
