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

`LIMIT` and `OFFSET` are part of a shape. Rounding them up and cutting in the gateway would make a call dearer than its text, and making them parameters would give `LIMIT 1` the plan of `LIMIT 1000000`. So a new shape [starts on the plan of its family](bugs/each-limit-learns-apart.md).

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

## Figures

Three nodes with all roles, and the client, shared two cores of a busy machine. The data was the 14 drug stores. Each figure is one run, unless there are several.

| What | Result |
|---|---|
| 12,000 distinct panels that wait for 30 s and ask again | 0.30 of a core for the whole cluster. With no panels it used 0.14 and 0.27. |
| A write that changes 100 of them, ten times | The last answer came after 0.58 s. There were exactly 1,000 further runs. |
| A write that changes all 12,000 | The last came after 1.3 to 2.1 s, in six tries. The runs took 1.8 to 3.6 s of CPU time, so the two cores were the limit. |
| A cached call by name, against its text at `/sparql`, in µs of the loops' time | 40.9 against 41.5 for `drug-targets`, and 46.9 against 50.6 for a list of eight. On a colder process, 3 to 4% more by name. |
| The tag's share of a plain cached answer of 3 to 6 kB, by profile | 4.0 and 4.4% at first. Now 0 to 1.4%, and 0.5% uncached, from only about 300 samples each. |

The first guess was that hashing a row costs what it does in a loop, about 35 ns for 250 bytes. In place it cost four times that, perhaps because the bytes had only just been stored. So rows are hashed sixteen at a time, and a result in the cache remembers its tag. The two were not measured apart. CRC-32C was twice as fast in the loop, but would miss one change in four billion.

The first write that changed all panels gave 2,485 of them a 429. A refused run is now tried again while the wait lasts.

A fault run with `named` kept every promise about answers and tags. But on the overloaded cores it had six refusals that took over a second, and too few answers from views. The same run without `named` had neither. Five of the six came while the first queries were being stored, when the YAML reader's classes were loaded on an event loop. A gateway now loads them as it starts. That was not the whole cause: the same run then had two late refusals, and still too few answers from views. None of the eight was of a named or waiting read. In all three runs the cluster refused over half of the writes that reached it, and the feature adds about a quarter to the reads. Whether more cores keep these two promises with `named` has not been tried.
