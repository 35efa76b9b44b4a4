# A filter on either end of a triple scanned everything

Status: fixed

Found by timing two wordings of one question. `?s ?p ?o FILTER(?s = x || ?o = x)` read every triple, and so did `STR(?s) = "iri"`.

**Cause.** A disjunction became look-ups only if all its parts tested one plain variable.

**Fix.** It becomes a union of look-ups, and the text of a subject is looked up as an IRI. [The entry](../known-values.md) has the figures.

**Test.** `ProductsTest.aKnownValueIsLookedUp`, and the form `LOOK_UPS` in `RewriteDifferentialTest`.
