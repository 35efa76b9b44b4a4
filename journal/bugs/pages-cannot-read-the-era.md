# A page could not read the era

Status: fixed

- **Found by** tests of clients.
- **How it showed.** CORS exposed neither `Hindsight-Era` nor `Hindsight-Served`.
- **Cause.** The exposed headers were a list of their own.
- **Fix.** The list has both, and ends in `*`, so no later header is forgotten.
- **Test.** `ChangePositionsTest.aPageMayReadTheEra`.
