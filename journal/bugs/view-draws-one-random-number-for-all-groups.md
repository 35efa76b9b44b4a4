# A view drew one random number for all groups

Status: fixed

- **Found by** tests of views and parameters.
- **How it showed.** `HAVING(RAND() * 100 < COUNT(*))` gave no row in half of the answers, in place of about 200.
- **Cause.** `VariableLimit.of` took any expression with no variable to be the same in all rows.
- **Fix.** `Expression.isSameInAllRows` now says that, and knows of random functions. The view still keeps the groups, and the query draws for each.
- **Test.** `ViewsTest.eachGroupDrawsItsOwnRandomNumber`.
