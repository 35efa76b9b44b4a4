# Text search

A scientist who knows a drug's name and not its IRI had only scans. Over 20 million labels `CONTAINS` took 4 s, and a misspelling found nothing.

All figures here are from 4 cores of a machine shared with other work. CPU times are given for that reason.

## A search is plain algebra

`text:query` becomes a triple pattern, a filter, a `BIND` of the score and, with a limit, a sorted subquery. I did not build the other way, an operator of its own: rights, graphs, updates, the result cache and views would each have had to learn of it. This way the stores answer too, and their scan is the reference for the index.

An answer must be the same from any node and for any rights, so a score cannot use how common a word is. It is the matched characters over the literal's length. Longer words weigh more, which stands in for rarity.

## The index only names candidates

A copy's term ids never change. So the index maps words to the ids of every term that has been an object of the predicate, and the query looks each up in its own view and tests it again. Deletes, clears, rollbacks, versions, graphs and rights need no code in the index. It hears of new ids at the two places where rows enter a table.

- A small write's id waits in a list of up to 128, all of which are candidates. A full list becomes a segment, and segments of like size merge.
- A load's ids are indexed while it is staged, before it commits. During a load of 300,000 labels, a word's median stayed at 0.9 ms.
- In the engine it is a cursor around the pattern's own. So a join's scouts see the index's size, and the result cache still depends on the whole predicate.

**`--no-copy` stores get scans.** A replica's ids are renumbered by each merge, so its index would be another stored format, written by every merge whether or not anyone searches. The price: a caller who may read such a store scans all stores for that store's predicates, since a pattern is read wholly from the copy or not at all.

## Layouts

Five million labels with 1.4 million distinct words, in one thread. Words are drawn as often as they occur. The program is `IndexAlternatives` in 3b1ea4e6.

| Layout | Bytes a label | Build, µs a label | Best 10 for a word | Best 10 for `a*` |
|---|---:|---:|---:|---:|
| Lists of term ids, in a hash map | 11.3 | 2.5 | 25.8 ms | not built |
| Lucene, documents in rank order | 12.0 | 6.6, with the parts below | 0.04 ms | 11.1 ms |
| **The same in tiers, each 16 times the last** | the same | 6.3 | 0.09 ms | 1.3 ms |

The lists need no map from documents to ids, but must read every match to rank it. With documents ordered by length and then by bytes, a word's postings begin with its best matches, ties included. Lucene also builds within a fixed heap, which the hash map does not. Tiers let a wide search end among the short labels.

| For substrings | Bytes a label | Finding the words |
|---|---:|---:|
| Trigrams of every label | 39.0 | not timed |
| A scan of the distinct words | only the words' text | 6.3 ms |
| **Trigrams of the distinct words** | 6.7 | 0.4 ms, with their short postings |

Going by words needs a proof that a substring lies within one. Folding works a character at a time and agrees with every case mapping, and the tokenizer is asked which characters never part. A label with a word so long that it is cut gets a marker, and is always a candidate.

## Misspellings

CPU for a whole request with two edits, at 20 million labels:

| Way | ms | Commit |
|---|---:|---|
| Lucene's Levenshtein automaton on its dictionary | 8.7 | 3f8a2cf9 |
| One walk of an automaton of the words, with a banded table of edits | 8.8 | 3b1ea4e6 |
| **Two walks, forward and backward, each with fewer edits at its start** | 1.6 | 3182f1de |

I guessed that building the automaton and reading Lucene's blocks were the cost. The second row shows that wrong: nearly every start of three letters exists, and two edits reach them all. The two graphs take 1.5 bytes a label at this size.

## At 20 million labels

A script made the labels from the 168,000 names and synonyms of the drug data: half are those with words swapped and added, a quarter are chemical names, and the rest gene symbols and doses of coined drugs. One client asks over HTTP while another inserts 100 labels a second. CPU is the whole gateway's, or all of Virtuoso's, for each query. The JIT's is left out, and so is what the writes take alone; in brackets they are left in.

Virtuoso 7.20 has **a quarter of the labels**. With all of them its file passed the 7 GB of disk that I had before its text index was done.

| Query | Hindsight, ms of CPU | p99 latency, ms | Virtuoso, ms of CPU |
|---|---:|---:|---:|
| A label by its IRI, for scale | 0.29 (0.49) | 1.8 | 1.4 (2.0) |
| Best 10 for a word of the vocabulary | 0.53 (0.75) | 2.4 | 2.4 (3.4) |
| Best 10 for a word as they occur | 0.51 (0.72) | 1.9 | 33 (43) |
| All matches of a rare word | 0.51 (0.71) | 1.9 | 2.2 (3.0) |
| Two words with `AND` | 0.49 (0.70) | 1.8 | 2.0 (2.8) |
| A prefix of five letters | 0.71 (0.96) | 4.7 | 108 (138), with a median of 7 |
| A prefix of three, or of one | 0.70 (0.95), 0.80 (1.08) | 4.9, 2.6 | needs four |
| A misspelling, within two edits | 1.6 (2.1) | 4.5 | not tried |
| The console's search: best 100 for one or two words, each also as a prefix and misspelt | 2.8 (3.7) | 8.5 | not tried |
| `CONTAINS(LCASE(STR(?l)), ...)` with most of a rare word | 1.7 (2.4) | 7.2 | not tried |
| `STRSTARTS`, `REGEX` likewise | 0.72 (1.03), 1.3 (1.7) | 3.6, 4.7 | not tried |
| **Bytes of index for a label** | **16.1** | | 40 |
| Building it, on one core | 119 s | | 471 s |

The copy itself takes 18.7 bytes for a label.

**Roofline.** A word needs a look-up in each of about eight segments and some 20 candidates, about 200 cache misses or 20 µs, and a microsecond for each waiting id, 64 on average. The index takes 90 µs in a loop. Behind HTTP it takes about 0.3 ms more than a look-up by IRI, with one cold request at a time. I stopped there.

**Where nobody searches,** a write pays one test of an empty map, and a pattern one test of a null. On the stand-in graph with a million edges at 2,000 queries a second, four runs each in turn took 0.96, 0.75, 0.61 and 0.62 ms of CPU a query with this work reverted, and 0.86, 0.64, 0.59 and 0.59 with it. Both were warming up, and the difference is noise.

## What went wrong

- The parser's cache learns which constants are parameters by putting a marker for each, and so for `text:query` itself. From the second asking on, the limit was a marker.
- A view left a varying `CONTAINS` to be tested on reading, and so filled itself with all 20 million labels while the query timed out. Searches now stay inside the view.
- A new shape with a search was forecast as a scan, and one got 429s from the heavy queue. The cost model now expects 2,000 rows of it on a copy, and history files it apart from plain scans.
- `CONTAINS(?l, "IL-6")` has no three letters together, and scanned for 3 s. With a mark for a word's end it takes 0.2 s.

An independent test then compared over 5,000 random answers with the stores' and 700 with Jena's, under writes, rollbacks and kills. None differed but `< NaN`, where Jena departs from the standard. Reading the code and loading it found these:

- The mark for a cut word was itself a word, so `NOT *or*` dropped a label with a long sequence. Marks now have a field of their own.
- One literal of 7 MB killed a gateway with a heap of 256 MB, and so did 30 small indexes, which lay in the heap but were charged to `--copy-memory`. Such literals are now only marked, and segments in the heap share one budget. 77 of those indexes then fitted.
- With 40 clients and no index, searches timed out after reading little, so the build began 45 s after the copy was ready. A search now pays in its whole scan when it begins.
- One step of Lucene's over 63 short misspellings held an event loop for over a second, past the query's deadline. The postings now pause.
- `explain` told a limited token that an index was ready, and so that other stores had the predicate.

## Still slow

| Search | Time | Why |
|---|---:|---|
| `"tablet mg"`, whose words are common and never in that order | 0.6 s | No positions are kept |
| A common word in a language that has none of it | 0.5 s | Tags are not indexed |
| A common word with a limit inside `GRAPH ?g` | 1.1 s | The graphs are found from all matches |
| A common word with no limit, under `ORDER BY DESC(?score) LIMIT 5` | 3 s | Only the search's own limit reaches the index |
| `ab~ cd~ ef~` | 2.4 s | They match every short word |

An index is not saved or lent, so a restart costs two minutes of scans at this size.
