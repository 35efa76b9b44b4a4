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

## Out of time under overload

On a cold, overloaded cluster, the fault checker's conditional updates ran into their 10 s deadline and never got a 429. We guessed that each retry
queued in the lane where rivals take turns. Traces of every attempt showed that wait in only a few, and three other causes:

| Cause | Change |
|---|---|
| A commit took 1 to 9 s, and an update learns of its loss only at the end. The check for older rivals comes after the read, when most updates were past the one second in which a request may be refused. | While a loop sheds, an update with a `WHERE` is refused before it reads, if commits take an eighth of its timeout. |
| After its second loss it waited 2 to 6 s for the right of way. The cluster has one claim, so it also waited for claims on other data. | With a timeout under a minute, it makes no claim while its loop sheds, or while another's claim outlasts an eighth of its timeout. |
| The first second's updates arrive before anything shows that commits are slow. | None |

Writes that ended in 504, in the first 25 s of load. Four gateway nodes and the checker shared three cores of a busy machine. Each is one run, so only a hint.

| Seed and load | Before | First change | Both |
|---|---|---|---|
| 9011, the checker's usual rates | 13 | 5; and 8 beside a build | |
| 9013, 60 reads and 15 writes a second | 13 | 7, beside a build | 1 |
| 9011, the same | 1, in an earlier and longer run | | 1 |

**So the fault is rarer, and not gone.** The last column also has other changes of that hour. At the usual rates, refusals were late too, with and without the change.
A 429 after a loss was not built: it would come seconds late, which breaks the promise of quick refusals instead. What is left needs a turn that
holds across gateways from the first loss, one for each key.

[The write gate](admission.md#one-budget-and-three-causes-that-were-elsewhere) has since replaced the first change.
