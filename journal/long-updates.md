# Long and large updates

## False conflicts

Reads were recorded by predicate, subject and object, and any clear conflicted with everything. So `COPY` lost to every write, and any update to any replaced graph.
A read now names its graph, and the read set the stores in which it could have found something. A record lists the graphs that it deletes from, too.
Deletes count only in those stores. Inserts count in any, since a skipped store may gain a match. Old log entries decode as "all graphs, all stores", and replay to the same outcomes.

## True conflicts

| Option | |
|---|---|
| Hold rivals on the update's own gateway | Simple, and useless behind a balancer |
| A reservation in the ledger's state | It has no clock to end one by, finer than its 10 s tick, and its snapshot format would change |
| **A setting that gateways heed** | Chosen. Safety does not rest on it, so each gateway times it by its own clock. |

Only the last was built. A gateway that only writes sees the setting up to a second late, so the claimant waits that long, and a claim covers three attempts.

## Thousands of operations

Each operation built a table of all the request's earlier inserts. They are now indexed by whichever place is asked for. One request of single-subject updates, single runs on three busy cores:

| Operations | 2,000 | 4,000 | 16,000 |
|---|---|---|---|
| Before | 5.2 s | 13.2 s | 66 s |
| After | 2.6 s | 5.9 s | 10.9 s |

## Millions of changes

The last operation's changes go into a bulk load as they are found, 16 MiB at a time. Earlier operations cannot, since later ones must see their changes; that would take a store in the gateway.
On the same machine, `DELETE WHERE` of 5 million triples took 39 s and `COPY` of 15 million 93 s.
