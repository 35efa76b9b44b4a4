# Many sorts on a forwarding gateway ended it

Status: fixed

- **Found by** the work on other fixes, trying forwarded queries on small heaps.
- **How it showed.** 200 sorts of 14 MB at once, which their holder refused, ended the gateway of 320 MB that then ran them itself. Twice in two runs.
- **Wrong guess.** That forwarded rows were to blame. They were not charged either, at either end, but 400 answers of 4 MB did no harm. They are charged now.
- **Cause.** A heap dump showed 47 MB of spare answer buffers, which no account knows, and 60 MB of filler: a table of terms doubled to exactly 4 MiB, and with its header such an array takes a whole region of 8 MiB.
- **Fix.** Tables of terms stay just under powers of two, and a thread keeps 6 answer buffers, not 32. The gateway then survived that run, and 1,600 sorts, groupings and joins.
- **Tests.** `TermTableGrowthTest`, `RowsTest.rowsAreChargedWhereTheyArePackedAndWhereTheyAreRead`
