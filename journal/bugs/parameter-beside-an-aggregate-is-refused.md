# A parameter beside an aggregate was refused

Status: fixed

- **Found by** tests of views and parameters.
- **How it showed.** `SELECT (SUM(?mg) * ?factor AS ?total)` got "Non-group key variable".
- **Cause.** Jena's check of scopes took the parameter for a variable.
- **Fix.** `Scopes` lets parameters pose as keys while that check runs, in subqueries and `EXISTS` too. A grouped `CONSTRUCT` accepts them as well.
- **Test.** `ReadParametersTest.aBoundQueryIsTheQueryWithItsTermWrittenIn`.
