# A parameter made `MINUS` remove every row

Status: fixed

- **Found by** tests of views and parameters.
- **How it showed.** Ten rows became none when the parameter stood in an `OPTIONAL` and in a `MINUS`.
- **Cause.** A hidden variable stood in for the parameter, and was bound in every row of both sides.
- **Fix.** The stand-in is gone: a parameter means what its term means when written in. Binding it only where the pattern matched was the other choice, but differs from the written query too. Cost: a `MINUS` whose sides share only a parameter now removes nothing, as in any engine that substitutes.
- **Test.** `ReadParametersTest.aBoundQueryIsTheQueryWithItsTermWrittenIn`.
