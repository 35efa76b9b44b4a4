# A renamed variable hid its known value

Status: fixed

Found by timing two wordings of one question. A grouped subquery that selects `(?s AS ?e)` read the whole graph, although `VALUES` gave two values of `?e`.

**Cause.** Every BIND hid its variable from the patterns before it.

**Fix.** A BIND of a variable that is always bound runs in either direction. [The entry](../known-values.md) has the figures.

**Test.** `ProductsTest.aKnownValueIsLookedUp`, and the form `RENAMES` in `RewriteDifferentialTest`.
