# A string compares without case if a subquery may bind its variable to a tag

Status: open

Found by the fixer of lang-in-union-heeds-case. `{ SELECT (LANG(?o) AS ?l) {...} } UNION { ?s :code ?l } FILTER(?l = "de")` also matches a stored `"DE"`.

**Cause.** The witness that tells which rows `LANG` has bound does not leave a subquery.

**Fix.** None yet. Passing the witness through would change what `DISTINCT` and `GROUP BY` see. Comparing with case there was tried, and lost rows whose tag was written in another case.

**Test.** `ValuesTest.aStringKeepsItsCaseBesideATagFromASubquery`, expected to fail.
