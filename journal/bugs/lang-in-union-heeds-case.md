# A language tag compared with case if its variable had a second source

Status: fixed

Found by an independent test of the fix of lang-variable-ignores-case. `FILTER(?l != "en-gb")` kept an `en-GB` row, and a `DELETE` removed it, if another branch of a `UNION` bound `?l` to something else.

**Cause.** That fix decided once for all rows, and needed every binder to be `LANG`.

**Fix.** A `BIND` of a tag also binds a hidden witness, and a comparison ignores case in the rows that have it.

**Test.** The block of `values.txt` on variables that hold a tag.

**Cost.** Queries with such a `BIND` get a new shape, and are learned again. Subqueries were left to [lang-from-subquery-ignores-case](lang-from-subquery-ignores-case.md).
