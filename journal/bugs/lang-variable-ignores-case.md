# Strings compared without case if LANG bound their variable elsewhere

Status: fixed

Found by an independent test of loading and queries. `FILTER(?x = "de")` matched a stored `"DE"`, because another branch of a `UNION` had `BIND(LANG(?l) AS ?x)`.

**Cause.** The variable was marked as a tag for the rest of the text.

**Fix.** `TagVariables` looks at the patterns that the expression is evaluated on. The first version needed every binder to be `LANG`, which caused [lang-in-union-heeds-case](lang-in-union-heeds-case.md).

**Test.** The block of `values.txt` on variables that hold a tag.
