# Deletes that reach no store

**Problem.** A delete with no graph, or in a graph with no home, changes only what it finds. [The repair of an earlier delete](bugs/undo-revives-what-a-later-write-did-not-find.md) must know what it asked for.

| Option | Against | Built |
|---|---|---|
| Send the triples to every store that might have had them | Each such delete would need all stores up, and its key would be of all stores | No |
| Keep them in one store's changes | That store's disks and readers would get other stores' triples | No |
| Keep a digest of each in the ledger | Its memory is bounded, so it can forget | Yes |

**A digest** is 64 bits of a triple, a quad or a graph's name. They go with the commit's command and not its record, so gateways do not receive them. The ledger keeps 8 MiB: a million digests, or 80,000 writes of one.

**An update whose `WHERE` reads the predicate** notes only the triples that it finds nowhere. Otherwise one large `DELETE WHERE` would push out all others. A new graph's replacement is noted only if some store has been emptied, since nothing else frees a name.

**The gateway matches them,** for `/changes?missed-by=`. A client that was given digests could test guesses at what others delete from hidden stores.
