# A second look at copies and the lean engine

An independent test read the code, and then compared a running copy with the stores at the same version, and with 627170d0.
The data had UUIDs and hashes, odd numbers and dates, text outside ASCII, a million graphs and 30,000 predicates. The machine was shared, with a load of 60 and more.

## Wrong answers

The parts of a shared scan are read at different moments, and three things that they went by were not fixed by the view's version. Groups and `ORDER BY … LIMIT` over 65,000 rows or more were then off by some rows under writes: at least twice in a minute, at up to 50 writes a second.
The model test had split its scans, but wrote nothing between their parts. `ScanPartsTest` does.

| What moved | What it did | Now |
|---|---|---|
| A chunk's changes | The first share resolves the changed rows, and the others leave them out. A row that changed in between was lost, or came twice. | Changes after the version are ignored. |
| The last clear | One share saw a chunk whole and the next did not, so they disagreed on the changed rows, and on who counts a hub. | A view and its forks keep the clears that they began with. |
| The estimate for a `FROM` | A later part chose to read by subjects, and so read the whole graph. | A part is always one of the table's. |

Also, a filter on objects was given ids that no term has, which long terms leave, and the query failed.

## Cliffs

| ms, quickest of up to four | 627170d0 | Before | After |
|---|---:|---:|---:|
| `?s ?p ?o` for 200 subjects, among 30,000 predicates | 150 to 230 | 9,000 | 36 |
| The same for 200 graphs of a million | 30 to 55 | 2,900 | 45 |
| A triple that 333,000 graphs have, in each of 200 | 2 to 3 | 213 | 7 |

A variable predicate asked every table, and again for each estimate. Each table now has a Bloom filter of 1,024 bits, sliced so that two words rule out 64 tables. A table of some hundred keys fills its filter, and is asked as before.

Scans of a hub of 1.2 million rows took a tenth to four fifths of the old time. Searching 12,000 texts of 2.6 KB took 109 ms against 20, since each is now decoded; that is left as it is.

## Memory

- A copy of 3.5 million quads with a million graphs and 30,000 predicates took 141 MB, where the old format took 74. By the code's own counts a graph takes 32 bytes of heap, as much again for each load that names it, and a predicate about 1.5 KB.
  What loads leave is now counted as wear, so it has the copy built again.
- A chunk was counted twice while it was rewritten. A copy that was nine tenths full then failed to stage a load in six runs of six on four busy cores, and now in none of 14.
- The later parts of a scan kept their side joins' memory booked. A temporary print showed that; no test that was tried failed for it.

## What held

About 3,000 random queries agreed with 627170d0, apart from the last digit of long decimal averages, which was changed on purpose.
After the fixes, over 2,000 answers of copies and views agreed with the stores through writes, loads, replacements, rollbacks, clears, kills, damaged files, changes of scope and a limited token.
