# A join on a computed key tried every pair

Status: fixed

Found by timing two wordings of one question. Two groups of 32,000 rows that shared only the result of a BIND timed out.

**Cause.** The second group ran again for each row of the first.

**Fix.** It runs once, and is hashed. [The entry](../known-values.md) has the figures.

**Test.** `ProductsTest.aComputedKeyIsHashed`, and the form `COMPUTED_KEYS` in `RewriteDifferentialTest`.
