# IRI() failed for IRIs that the store holds

Status: fixed

Found by an independent test of queries. A renaming update deleted the triples of `<http://old.example/a[1]>`, and inserted none.

**Cause.** `IRI()` parsed by RFC 3986, and loads by the looser `TermRules`.

**Fix.** It uses `TermRules`. A relative reference is escaped while it is resolved.

**Test.** The `IRI` cases of `values.txt`.

The resolver's own lenient parser was tried first, and still gave no result for such a reference.

**Siblings,** tried later on a real cluster. `IRI` takes U+FFFD, U+E000, `%zz`, `http://e:port/` and a constant with `[`.
