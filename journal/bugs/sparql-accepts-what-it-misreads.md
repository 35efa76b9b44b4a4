# Scope errors inside EXISTS, and odd relative IRIs, gave other rows

Status: fixed

Found by an independent test of loading and queries. A `BIND` of a bound variable inside `EXISTS` acted as a test, and `<a[1]>` stayed relative and matched nothing.

**Cause.** Jena's scope check does not enter expressions, and its resolver returns a reference that it dislikes as it is.

**Fix.** The translator checks the pattern of each `EXISTS`. The parser resolves through `References`.

**Test.** The blocks of `values.txt` on scope and on references.

`SELECT ?s (EXISTS { ?s :p ?c } AS ?e) ... GROUP BY ?s` is still refused for its inner `?c`.
