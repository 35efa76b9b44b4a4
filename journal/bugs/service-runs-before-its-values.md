# A SERVICE ran before the pattern that names its endpoint

Status: fixed

Found by an independent test of queries. Inside a `UNION` it got 502, or under `SILENT` no values, depending on the number of rows.

**Cause.** Only a bare `SERVICE` waited, and only for items before it. A join's inputs are in hashed order, so the test showed that even `?d :endpoint ?e SERVICE ?e {...}` could fail.

**Fix.** `Variables.endpoints` carries the need out through unions, `OPTIONAL`, `MINUS` and `EXISTS`. A join puts binders first, and the variable is no longer hidden from an inner group.

**Test.** `EvaluatedOnceTest.aServiceWaitsForItsEndpoint`.
