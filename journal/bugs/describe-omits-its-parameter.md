# `DESCRIBE` left out its parameter

Status: fixed

- **Found by** tests of views and parameters.
- **How it showed.** `DESCRIBE ?drug ?report {...}` with `$drug` was empty when the pattern had no solution.
- **Cause.** The parameter stayed an output of the pattern.
- **Fix.** It joins the IRIs that are described. Cost: such a text is parsed each time.
- **Test.** `ReadParametersTest.aBoundQueryIsTheQueryWithItsTermWrittenIn`.
