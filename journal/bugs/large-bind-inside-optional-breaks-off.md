# A very large `BIND` inside an `OPTIONAL` or a joined subquery breaks the answer off

Status: open

- **Found by** the work on [a large `BIND` behind a join](large-bind-behind-join-breaks-off.md).
- **How it shows.** One row's `OPTIONAL` computes 120,000 texts of 700 bytes, and the query fails at its limit of 64 MiB. From the code, so does a `BIND` in a joined subquery, in a middle fragment, or in a join that was expected to have under 8,192 rows.
  An independent test of that fix showed it on a gateway of 160 MB for a `BIND` that an `OPTIONAL` or a `MINUS` on another store follows. It also got 413 there with no `BIND`, for a join with 120,000 texts of 300 bytes under `GROUP BY` and `ORDER BY`.
  A trace showed 41 MB of terms from an inner step, all for one page of the first, and nothing large in the sort or the grouping. A gateway of 512 MB answered.
- **Cause.** Rows can wait on disk only in a group that begins with no row, since any other is read by operators that hold ids.
- **Fix.** None. The spool of that other fix lets terms be forgotten between two batches, and here one batch gives them all. Spooling every query would change the plans of small ones.
- **Test.** `LargeBindsTest.insideAnOptionalThatMultipliesOneRow`, expected to fail
