# A lean engine

## The problem

From `QueryEngine.run` to the bytes of the answer, a stand-in query took about 80 µs, where a prototype needed 25. The aim was 35, and under half for `hostile`, `hubs` and the real drug data.
A profile of 627170d0 put 59 to 76% in storage. Of the rest, JSON was 10% of the stand-in, looking ahead 31% of `hubs` with its reads, and on the drug data functions were 14% and one search in names 25%.

## How it was measured

A harness started a one-node cluster in its own process, took each shape's baseline plan from it, and replayed queries on one thread into JSON: 20,000 of the stand-in at 20 million edges,
3,000 each of `hostile` and `hubs` at 10 million, and 3,000 of the 30 drug shapes. There were no writes. A sum over all rows of all answers was the same for every build.

The machine was shared, with a load of 20 to 55 and stolen time, and two runs of one build differed by 15%. So a query's time here is **its quickest of all passes**, which flatters both builds by about a quarter.
Old and new ran side by side. Both had the JVM's reduced inlining; the usual one took about a tenth off.

## The result

The new build reads compact tables, so the ratios include those.

| Two runs | Before, µs | After | Ratio | Look-ups and entries | Garbage, KB |
|---|---|---|---|---|---|
| Stand-in | 54, 67 | 35, 41 | 0.65, 0.61 | 620 to 624 | 33 to 24 |
| `hubs` | 66, 67 | 37, 43 | 0.56, 0.64 | 799 to 791 | 37 to 28 |
| `hostile` | 41, 48 | 29, 36 | 0.71, 0.75 | 536 to 529 | 24 to 17 |
| Drug data | 244, 335 | 120, 151 | 0.49, 0.45 | 7,099 to 3,990 | 208 to 93 |

Only the drug data is under half. As a mean of whole passes, the stand-in took 45 to 68 µs against 63 to 87.

Whole one-node servers at 1,200 to 2,000 queries a second, one run each and with the other changes of that day, took 0.70 of the CPU on the drug data, 0.81 on `hubs` and 0.87 on `hostile`. At such rates the engine is a small part.
`bench regret` was not run; on the same queries, the reads above are its numerator.

## What each change gains by itself

One process switched each off in turn, pass by pass (ed8cc9d6). The cells are times over that with everything on. Switches that cannot matter moved them by up to 4%, and on the drug data, with three passes each, by 12%.

| Without | Stand-in | `hubs` | `hostile` | Drug data |
|---|---:|---:|---:|---:|
| Values kept by id, and signatures | 1.05 | 1.01 | 0.97 | 1.47 |
| Signatures | 1.00 | 0.98 | 0.96 | 1.59 |
| Side joins | 1.05 | 0.95 | 0.96 | 2.17 |
| Copying repeated cells of JSON | 1.12 | 1.04 | 0.98 | 1.12 |
| Touching addresses in a loop of their own | 1.11 | 1.15 | 1.03 | 1.02 |
| Scouts reading prepared rows | 1.02 | 1.07 | 1.01 | 1.07 |
| A shared table of recent constants | 1.01 | 0.96 | 0.97 | 1.10 |

**Values.** A number of up to 15 digits, a plain date, an instant or a boolean is packed into a long, and kept by sorted id for all runs. A text's value is its id. Comparisons, `IN`, sums, `MIN`, `MAX` and ranks use those, and leave any other row to the general functions.
Doubles are summed exactly in two words. The differential test's judge keeps no values, so it still checks them. These workloads filter few rows; the gain is for scans.

**Signatures.** A string that was searched once keeps a bit for each pair of letters, in the same pages. A later search for any word reads only the strings that have its bits. The first search costs a little more.

**Side joins.** Two stars that meet were joined by a cross product and a check, or through the longer lists. Now the second runs once and is hashed.
In the executor alone that saved 14% of the drug data's look-ups, since the look-ahead seldom chose a product. Pricing it there saved 56%, and made `hubs` 16% worse: a side that begins with one to five rows looks free until it meets the hub that the scouts missed.
So only sides of 16 rows or more are priced. The traces also showed that scouts sampled only the diagonal of a product, and took `?a < ?b` to keep 1%. With that fixed, and a side kept between batches, the saving is 62%.

**Touching.** The compact tables first read each step of 64 look-ups in one loop, of some fifty instructions to a miss. Gathering the addresses and reading them in a loop of three keeps more misses in flight.
The first A/B run of it, with the same for terms, gave 0.87 on the stand-in and 0.80 on `hubs`.

Streams and boxes in the look-ahead, JSON's openings shared between answers, and columns sized from estimates were each below the noise, and were not timed apart.

## What lost, or was not built

| Idea | Why not |
|---|---|
| A table of recent constants for all runs (19559d43) | Its cache misses cost what the dictionary's search does. A run still looks each parameter and computed term up once. |
| An arena for columns | Batches are shared and outlive their operator, and all allocation and gathering is about 6% of a query. |
| JSON straight into the send buffer | The copy is 15 KB from the cache, well under a microsecond by estimate, and an answer must be held back anyway. |
| Looking ahead less | On `hubs` it is what avoids lists of 10,000. Its arithmetic is about 15% there, and 4% of the stand-in. |

## The distance to the roofline

A stand-in query makes 296 look-ups of one to three misses, and reads about 165 terms. At 10 to 12 ns for a miss in a batch that is about 10 µs, and writing 15 KB takes 2. We are at three times that.
Look-ups are 35% of the time, terms 12%, JSON 10% and constants 3%; nothing else is over 3%. The misses themselves are only a tenth. The rest of a look-up is instructions, and the objects of its chunk, which are cold when a step has few rows.
