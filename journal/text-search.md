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

Both hold the same 20 million labels, and both index each write as it commits. Hindsight is one process with every role, at 88960cb0; Virtuoso is 7.20.3242, with buffers for its whole file. The writes alone took a third of a core in each.
In Hindsight that wandered between 0.33 and 0.49, and the least was subtracted. Each row is one run, of 5 s in Hindsight and 8 to 70 s in Virtuoso. The two score differently, so their best ten differ.

| Query | Hindsight, ms of CPU | p99, ms | Virtuoso, ms of CPU | p99, ms |
|---|---:|---:|---:|---:|
| A label by its IRI, for scale | 0.25 (0.50) | 2.2 | 1.5 (2.3) | 8.8 |
| Best 10 for a word of the vocabulary | 0.60 (0.87) | 2.0 | 2.8 (4.7) | 33 |
| Best 10 for a word as they occur | 0.79 (1.10) | 2.5 | 91 (144) | 726 |
| All matches of a rare word | 0.60 (0.87) | 1.9 | 2.0 (3.0) | 10 |
| Two words with `AND` | 0.55 (0.81) | 1.9 | 2.7 (4.1) | 17 |
| A prefix of five letters | 0.79 (1.13) | 4.5 | 294 (463), with a median latency of 13 | 21,000, of 143 queries |
| A prefix of three | 0.81 (1.18) | 4.8 | needs four | |
| A misspelling, within two edits | 1.9 (2.6) | 6.1 | not tried | |
| The console's search: best 100 for one or two words, each also as a prefix and misspelt | 2.8 (4.0) | 12 | not tried | |
| `CONTAINS(LCASE(STR(?l)), ...)` with most of a rare word | 0.89 (1.31) | 5.4 | not tried | |
| `STRSTARTS`, `REGEX` likewise | 0.52 (0.83), 0.81 (1.20) | 3.5, 3.4 | not tried | |
| **Bytes of index for a label** | **16.1** | | 35.9, in the pages of its table of words | |
| Building it, on one core | 99 and 106 s | | 1,832 s | |

A run just before, on another load of the labels, had less warming up, and counted compiler threads once they had ended. With the writes left in, a word took 1.13 there, a common one 0.69, and a misspelling 3.7.

The copy itself takes 18.7 bytes for a label.

**Roofline.** A word needs a look-up in each of about eight segments and some 20 candidates, about 200 cache misses or 20 µs, and a microsecond for each waiting id, 64 on average. The index takes 90 µs in a loop. Behind HTTP it takes about 0.3 ms more than a look-up by IRI, with one cold request at a time. I stopped there.

**Where nobody searches,** a write pays one test of an empty map, a pattern one test of a null, and a new shape some looks for a search in the parser and the planner.
A build with those seven hooks cut out ran beside the real one **on the same core at the same time,** so that both met the same noise. Each had the stand-in with a million edges, and got 800 queries a second and 5% writes for 66 s. Each round had new processes.

| ms of CPU a query | 1 | 2 | 3 | 4 | 5 |
|---|---:|---:|---:|---:|---:|
| With search | 0.573 | 0.568 | 0.592 | 0.557 | 0.569 |
| With the hooks cut out | 0.580 | 0.580 | 0.585 | 0.568 | 0.568 |

The real one is 0.8% cheaper, which is noise: with 95% confidence it lies between 2.6% cheaper and 1.0% dearer. Of 13,671 samples of its threads other than the compilers, 18 were in search code, or **0.13%**; 17 of those were parsing one-off shapes.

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
