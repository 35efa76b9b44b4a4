# A lone query on an idle gateway got 429

Status: fixed

- **Found by** tests of queries, and a check of wide queries. It is in no release.
- **How it showed.** A query that needed 0.3 s of its 1.4 was refused after 0.5 s. Another, whose last run had timed out, was told after 14.8 s that it had waited for others for 0.25 s.
- **Causes.** A heavy query was given up by the loop's speed of the moment, which one busy moment of the machine lowers tenfold. And a run that had timed out counted as showing how much its shape needs.
- **Fix.** A lone query is never given up on an estimate, since nobody gains by that. Only a finished run shows that a shape fits its timeout.
- **Tests.** `LongWorkTest.aLoneQueryIsNotGivenUpOnAnEstimate` and `aRunThatTimedOutDoesNotShowThatItsShapeFits`
