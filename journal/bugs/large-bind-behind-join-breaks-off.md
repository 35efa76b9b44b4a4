# A very large `BIND` behind a join or a subquery broke the answer off

Status: fixed

- **Found by** the work on copy-keeps-computed-terms.
- **How it showed.** With a gateway of 300 MB, 200,000 `BIND`s of 500 bytes ended the answer with an error: behind a subquery on a copy and on the stores, and behind a join of three patterns on the stores.
- **Cause.** A gateway forgot terms only between the pages or batches of a plan's first steps. Here those give 100 rows at once, and all the rest follows from them. A replica also kept the terms of a `BIND` that lay inside a join that it may reorder.
- **Fix.** Three changes, for plans that expect over 8,192 rows. Once computed terms fill memory, the rows that have yet to reach the `BIND` go to disk until the join ends, and are then read back with terms forgotten as they go (`SpoolOperator`). A `BIND` that only lengthens the answer of the last of several fragments runs at the gateway. A fragment's join ends before its last `BIND`; alone, that had been tried and had failed. With the spool forced on for small queries too, the query module's tests and the differential tests passed. [Other cases were fixed later](large-bind-inside-optional-breaks-off.md).
- **Test.** `LargeBindsTest.behindASubqueryOrAJoin` and `andBeforeASortOrADistinct`
- **Cost.** Such a join is not reordered across that `BIND` as it runs. Once rows go to disk, no more of the answer comes until the join ends, even under a `LIMIT`. Not timed.
