# A string compared without case if a subquery might bind its variable to a tag

Status: fixed

Found by the work on lang-in-union-heeds-case. `{ SELECT (LANG(?o) AS ?l) {...} } UNION { ?s :code ?l } FILTER(?l = "de")` also matched a stored `"DE"`. So did `HAVING` on such a key. A copy of the variable, `BIND(?l AS ?m)`, was never taken for a tag.

**Cause.** The witness that tells which rows `LANG` has bound did not leave a subquery or a group.

**Fix.** Each passes on a witness of its own. Where a tag and an equal string fall together, the result is a tag: a group takes the `MAX` of the witness, and such a `DISTINCT` becomes a group. One that is sorted by what it does not select cannot, and asks by an `EXISTS` of its own pattern.

**Failed attempt.** Comparing with case there lost rows whose tag was written in another case.

**Test.** The block of `values.txt` on variables that hold a tag; nine of its ten new lines failed before.

**Cost.** Queries that group or select a tag in a subquery get a new shape. That last kind of `DISTINCT` evaluates its pattern again.
