# A copy refused a large `BIND`, grouping or `DISTINCT` that the stores answer

Status: fixed

- **Found by** the work on copy-refuses-sort-that-stores-answer, looking for its siblings.
- **How it showed.** `SELECT (UCASE(STR(?s)) AS ?u)`, and `DISTINCT` or `GROUP BY` on that, failed with `MEMORY_LIMIT` once the computed terms passed the query's limit.
- **Cause.** A run forgot its terms only between the pages of a store.
- **Fix.** On a copy it does so behind the first patterns (`ComputedTerms`), once they take half of the threshold for spilling. A run on a copy that still meets the limit before any row has left starts again on the stores.
- **What remains.** A replica keeps the terms that one fragment computes, and so does a copy if the plan begins with a subquery. Past a quarter of the heap the answer breaks off with an error, as it did before.
- **Test.** `SpillTest.aCopyAloneAnswersWhatComputesMoreTermsThanFitInMemory` and `theStoresAnswerIfOneBatchOfTheCopyIsTooLarge`
- **Cost.** A join that is expected to have over 8,192 rows is not reordered across a `BIND`. A query that is too large anywhere runs twice before its 413. Not timed.
