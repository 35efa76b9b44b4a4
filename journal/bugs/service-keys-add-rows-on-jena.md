# The keys of a SERVICE changed its rows on Jena

Status: fixed

`?d :replacedBy* ?x` paired a drug that the endpoint did not know with itself, with status 200.

**Cause.** A variable was joined by `VALUES` if every solution binds it. Jena writes such values into the pattern. That changes what a path of no steps matches, and what an earlier `OPTIONAL`, `MINUS`, `BIND`, `FILTER` or `LIMIT` sees.

**Fix.** `EarlyValues` finds those variables, and their keys go into the filter instead. A filter alone would make the endpoint walk `subClassOf*` from every node. So where the body binds only nodes of the default graph, the ends of paths keep their `VALUES`, with a check that each is a node. The first fix missed that Jena also loses a row when a key equals the constant at the path's other end; the test found that.

**Test.** `ServiceAsOneCallTest` compares 19 bodies and four sets of keys with one call to Jena. Twelve of the first 15 failed before.
