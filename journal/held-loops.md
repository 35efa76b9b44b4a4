# What holds an event loop

*Superseded for the index of graphs by [many graphs](many-graphs.md), and for lanes by [one scheduler](scheduler.md).*

Replicas, gateways and ledger members share event loops, so code that holds one for a second stalls every store and can cost the ledger its leader.
Three such requests were known. The aim was to find their kind.

All timings are single runs of three nodes on three cores of a busy machine, with four clients that each send a small query or write every 50 ms. They are hints.

## The watch

`LoopWatchdog` posts a task to each loop four times a second. While that has not run, the loop is charged its processor time, or the whole period if it waits for a lock.
Wall time alone would fire on every paused or starved process. At one second it logs the stack, and that of the lock's owner. The HTTP tests fail on any report.

It paid for itself at once. With the known causes fixed, `DROP ALL` of 250,000 graphs passed, and the *next* load stopped all three nodes for 20 to 26 s.
The first version of the watch only showed a loop waiting for `Maintenance`'s monitor, so the owner's stack was added. The owner was `MergePolicy`, looking up every
cleared graph in every older segment. It now samples 256 evenly spaced rows of each. Why 250,000 look-ups took 20 s was not found; the guess is uncompiled code on starved cores.

## Causes

| Cause | Fix |
|---|---|
| A cursor returns only when its batch is full, so it can pass over any number of rows: counting, looking for one graph, trying 200,000 predicates for one subject | The layer's own row cursor calls a hook every 256 steps. One place covers all three. Operators cannot see these rows, so counting in them would not have. |
| `Delta.clear` scanned all earlier entries, which is quadratic in a write of many clears | A chain for each graph |
| Splitting and encoding a large write on the loop that brought its snapshot | Loads, and writes that clear over 10,000 graphs, do that on a worker |
| `MergePolicy`, above | Sampling |
| Templates, paths, `VALUES`, the list of graphs | They give way |

After: while 250,000 graphs are dropped, the worst wait of the other clients was 0.9 to 1.5 s over three runs of two drops, and none failed. That is still noticeable. A clear of
a whole store would need no list of names, but needs a new segment format.

## Yielding was not enough for the count

With only the hook, the count of 20 million fresh triples took 227 s beside the other clients, since long work gets a tenth of a loop, and then failed, because a store that
it asked last had let go of its version. A load's segments share most terms, so each row was looked up in each newer segment. Counting from the newest segment down, with a Bloom filter
of the triples seen, took it to 91 s in the same set-up. It still failed, so the parts that ask late now go first. It then answered in 48 s, and no other client waited over 0.7 s.

## One graph among many

Segments have no index by graph, so giving way left each such read a scan of its store. The format could not change, so a segment with 64 graphs or more builds one in the heap when a small graph is first read,
at four bytes a row. Among 100,000 graphs of 30 triples, the first read took 0.74 s and later ones 16 to 29 ms. `SELECT ?g { GRAPH ?g {} } LIMIT 10` takes about a second, since it still checks a whole batch of names.

## JSON-LD

Titanium builds the whole document several times over. Refusing by size alone would have turned away files that used to load, so a list of nodes is cut into pieces of about 16 MiB of
estimated heap, and labelled blank nodes travel as IRIs, since the library renames them in each piece. The estimate, 600 bytes a token, was derived from the sizes that had killed nodes, not measured.
A flat file of 57 MiB and 1.74 million triples loads in 38 s.

## Slow readers

A heavy query that has waited 20 ms for its client gives its place up. On return it does not queue, but runs above the lane's width: queued behind a long query, it would lose its cursors at the replicas.
Without the 20 ms, every fast download would let another heavy query in.
