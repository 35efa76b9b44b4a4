# Named queries, conditional reads and their history

A trial of 0.5.0 as its users would work found that a forgotten `$drug` gave 200 with 62,058 rows instead of 151, that 900 panels resent 19.5 MB a round although about ten had changed, and that a team could not see that a load had slowed its query three times.

## Where definitions live

| Option | Why or why not |
|---|---|
| Triples in a store | Backups and rights come free. But a call would run a second query, the definitions would show in `?s ?p ?o`, and a store that is down would take all names with it. Not built. |
| A new kind of catalog entry | It needs a new format and new ledger rules, and gains only longer texts. Not built. |
| **A setting for each name** | Chosen. It is ordered with the data, and every gateway has it in memory. It costs a limit of 15,000 characters, and backups must carry it apart, in the file `origin`. |

Taking a snapshot to find the definition would double the ledger's work for a forwarded call. So a call begins with the definition that its gateway last heard of, and checks it against the query's own snapshot before the first row. A holder already refuses a forwarded query if any setting differs from the sender's, so that check needs no new message.

## Values

Writing escaped values into the text would have been simplest. It makes safety depend on two escapers agreeing, and SPARQL reads `\u0022` before it reads strings. Instead, the text gets a placeholder IRI for each member of a list, and the parser swaps in the bound term. The text then depends only on the lists' lengths, so the cache of bound templates serves it, and the shape is that of the query written out.

`LIMIT` and `OFFSET` are part of a shape, so pages still learn apart. Rounding them up and cutting in the gateway would share more, but would make a call dearer than its text. Making them parameters of a shape is the right fix, and is not done.

## Tags

| Option | Why or why not |
|---|---|
| The version of the last relevant write | It changes when the rows do not, and differs between gateways that remember different writes. |
| A hash of the terms | It reads each term a second time, though the writers skip repeated cells. |
| **A sum of hashes of each row's bytes as written** | Chosen. The bytes are in the core's cache. Under `ORDER BY` the sum becomes a polynomial, which is safe since every plan breaks ties alike. |

A template with blank nodes gets fresh labels in each answer, so there the solutions are hashed. A long conditional answer is held in memory, as for HTTP/1.0. Running it twice, first for the tag, could pair one snapshot's tag with another's rows.

## Waiting

A waiting read keeps the regions that its run has read, as the result cache does, and is tested by the cache's own proof. Each loop sweeps its waiters every 50 ms. An index from regions to waiters would save the sweep, but is a second copy of the rules on which writes count, and the sweep is cheap (below). An answer from a view or from another gateway has no list of regions, and is watched by its patterns alone.

A woken read runs as a new call in a new fiber. Otherwise admission would take it for a request that is minutes old and has computed for long. Reads are woken 64 at a time.

## History

Fixed buckets of time cannot tell the calls before a load from those after it within a minute. So a period also ends at a load of the query's predicates, a new plan or a new text. A report picks the boundary that best parts the calls, by the usual statistic for a shift of the mean, on logarithms. It prefers a boundary that has a cause.

The histograms are our own, with about 100 bytes each. There are two for each of a hundred periods of thousands of series, and HdrHistogram's fixed part alone is several times that. The history is not replicated, since it bears on no answer.

