# Strings compared without case if LANG bound their variable elsewhere

Status: fixed

Found by a tester of loading and queries. `FILTER(?x = "de")` matched a stored `"DE"`, because another branch of a `UNION` had `BIND(LANG(?l) AS ?x)`.

**Cause.** The variable was marked as a tag for the rest of the text.

**Fix.** `TagVariables` looks at the patterns that the expression is evaluated on. A variable is a tag only if nothing but `LANG` can bind it there.

**Test.** The block of `values.txt` on variables that hold a tag.
