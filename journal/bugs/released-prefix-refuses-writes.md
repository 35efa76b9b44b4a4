# A released prefix still refused writes

Status: fixed

Found by an independent test. Straight after a replacement, a write with another `store` got 409 until some query came.

**Cause.** A refusal under an old catalog was final, unless it was `UNKNOWN_STORE`.

**Fix.** Any refusal under an old catalog is checked again under a fresh one.

**Test.** `GraphHomesTest.aPrefixThatWasGivenUpIsFreeAtOnce`.
