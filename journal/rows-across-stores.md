# Rows across stores

**Decided:** a term that ends in digits travels as a code, with no state between nodes. Stores merge the rows of different keys, and get filters of what later patterns allow. The gateway keeps lists by key, and hashes the side of a product.

## The problem

After [whole stars](stars-across-stores.md), a heavy query took 150 ms of CPU from the stores and 15 on a copy. The aim was three times a copy.

Weighted by traffic, a query at 5 million edges sent 139 requests and 47,000 keys, made 76,000 look-ups, read 251,000 entries, and got 185,000 values back. On a copy it made 49,000 look-ups and read 196,000 entries. So the stores read little more, and nearly all the cost lay in what travelled: about 600 ns for each key or value.

**The limit.** Reading and joining cost what they do on a copy. A value needs two table look-ups and a copy, about 20 ns, and a request about 30 µs. That makes 9 ms on top of the copy's time, or about 1.6 times it.

## How terms travel

| Option | Why, or why not |
|---|---|
| A store's own ids, with text on demand | Most predicates lie in several stores, so nearly every term must be compared across them. A lost replica takes the meaning of its ids with it. |
| Translations that a gateway remembers | It would have to keep the text or a digest of each term of a `--no-copy` store, and they would be void after each merge. At billions of edges, few would be hit twice. |
| Fingerprints | A store could not find a key without an index of them, at 8 bytes a term or more. |
| Sorted, front-coded text | It saves bytes, but each term is still read, hashed and interned for each page. |
| **Series** | Chosen. Terms that differ only in their last three digits share one text in a message, and a value is that text's number and the digits. It is exact, and any replica can answer. |

Only the last was built. A replica notes the code and the hash of each id once, for all runs on its dictionary. The gateway computes an id from a code, and spells a term only when something reads it. Terms that do not end in digits, such as names and most UUIDs, still travel as text.

Beside a serving copy, a term must get the copy's id if it has one. That took 10% of a profile with the reports in `--no-copy` stores, all for searches that failed. Now a run asks the copy once whether it has any term of a series.

## Fewer rows

- **Merged keys.** In a chain, nothing reads a step's keys again, but its rows came back key by key. Now each key goes with a number for the rest of its row, and with its count. One step of 850,000 rows has 20,000 different values. Counted rows that two stores may both hold cannot be merged this way.
- **Sides.** Plans are left-deep, so a second constant entered as a product: 57,000 rows times 18. The side is now fetched once and hashed, unless it proves larger than the product.
- **Filters.** A chain of up to three patterns from a constant runs first, and its values go to the stores as a Bloom filter. The patterns still run in their place, so a false positive changes nothing.
- **Lists by key.** A check of pairs sent up to 280,000 keys a query. It now fetches lists when the rows are many, patterns with one predicate share them, and answers of up to 500,000 rows are remembered.

## What each change gains

These are single passes over three queries of each shape, on four cores of a machine that was loaded to 1.5 times its cores. The counts are steady, but CPU times moved by a third from minute to minute. The last two rows take each shape's best of three passes, which leaves out most trials, so they flatter the step from the row before.

| After | CPU ms | Requests | Keys | Values sent back |
|---|---|---|---|---|
| The start | 199 | 139 | 47,000 | 185,000 |
| Series | 133 | 136 | 43,000 | 184,000 |
| Merged keys, sides and lists by key | 67 | 98 | 23,000 | 158,000 |
| Filters, shared lists, and larger batches after a merge | 75 | 92 | 24,000 | 126,000 |

The changes within a row were not measured apart. The [figures](earlier-figures.md#from-the-stores) are of the whole mix: about 59 ms against 10 on a copy. **That is six times a copy, and the aim of three is missed.**

## What failed

- **Cheaper keys and values in the cost model.** I cut their prices to 0.2 and 0.1 µs, which is what they now take. But look-ups are priced at four times their time too. Plans then fetched whole predicates, and values sent back rose to 255,000. The old prices stay.
- **I expected text to be most of the cost.** Without it, two thirds were left, in hash tables and in rows that should not have travelled.
- **Giving up a merge that finds few repeats** is right on a copy. Across stores each store's rows come in turn, so repeats come late, and one step sent 232,000 keys for 80,000 articles.

## What is left

The profile is flat. Reading shards is 19%, writing and reading columns 10%, the gateway's joins 10%, and testing subjects against the list of shared ones 6%. In the first 90 s, trials add 25 to 30% to the work of users' queries.

- A triangle lists its 400,000 open rows at the gateway, where a copy intersects lists.
- A star's first pattern is read twice, once for the shared subjects.
- `COUNT(DISTINCT ?report)` still sends each report, though stores that divide the reports could count them.

**The stand-in gains nothing.** Run at the same time as 0.5.0 on the same four busy cores, it took 14% and 12% more CPU time, and which change costs that was not traced. A query sends 7 requests with 94 keys, and gets 230 values back. With three processes on one machine, fragments took 21% of its CPU time and the gateway's side of them 14%, with nothing above about 1% in either. Writes took 30%, and HTTP and results 17%. So no change to this path alone can halve it.
