# A text search in a nested `OPTIONAL` got 400

Status: fixed

- **Found by** a tester of the fix, before it was released.
- **How it showed.** Its words came from two groups further out.
- **Cause.** The fix of [searches in subqueries](search-does-not-get-its-values.md) had a search bind and mention its words, so the group around it hid them.
- **Fix.** The words count as certain in the search's solutions, but not as bound or mentioned by it.
- **Test.** `PathSearchTest.aSearchGetsItsValuesWhereverItStands`.
