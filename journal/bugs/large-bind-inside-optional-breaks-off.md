# A very large `BIND` inside an `OPTIONAL` or a joined subquery broke the answer off

Status: fixed

- **Found by** the work on [a large `BIND` behind a join](large-bind-behind-join-breaks-off.md).
- **How it shows.** One row's `OPTIONAL` computes 120,000 texts of 700 bytes, and the query fails at its limit of 64 MiB. From the code, so does a `BIND` in a joined subquery, in a middle fragment, or in a join that was expected to have under 8,192 rows.
  An independent test of that fix showed it on a gateway of 160 MB for a `BIND` that an `OPTIONAL` or a `MINUS` on another store follows. It also got 413 there with no `BIND`, for a join with 120,000 texts of 300 bytes under `GROUP BY` and `ORDER BY`.
  A trace showed 41 MB of terms from an inner step, all for one page of the first, and nothing large in the sort or the grouping. A gateway of 512 MB answered.
- **Cause.** Rows can wait on disk only in a group that begins with no row, since any other is read by operators that hold ids.
- **Fix.** The ids stay, and their text goes. When a run would fail for memory, its table of terms writes all text to a temporary file, and keeps 20 bytes for each term. That holds for every operator, and on a replica once it has sent rows. Spooling every query was rejected, since it would change the plans of small ones.
  At first the `MINUS` took 40 s, since its table was forgotten and built anew for each batch. A table whose text is on disk now stays until the run holds twice as much, and it takes 1.4 s.
- **Test.** `LargeBindsTest.insideAnOptionalThatMultipliesOneRow`, `insideAJoinedSubquery`, `insideAMinus` and `amidAJoinOnTheStores`
- **Cost.** Each later read of such a term is a read of the file. A query that once got a quick 413 for its text now runs on, up to a quarter of the free disk.
