# A malformed picture made an update drop every value

Status: fixed

Found by an independent test of the fix of function-values. `fn:format-number(?v, "0.00E0")`, a picture in Java's style that the release took, had become unbound on every row, so a `DELETE ... INSERT` inserted nothing.

**Cause.** The new pictures are XPath's, and nothing checked a constant one before the run.

**Fix.** `KnownCall` refuses it with 400, like a malformed regular expression.

**Test.** The refused pictures of `values.txt`.
