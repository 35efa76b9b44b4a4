# A cast was redone for every row

Status: fixed

Found by timing two wordings of one question. An average of 2,000 cast prices over 800,000 rows took 1.6 s.

**Cause.** A float had no packed form, so nothing of it was remembered, and each was added as a long decimal.

**Fix.** Floats are packed, and a function of one variable is cached by id. [The entry](../known-values.md) has the figures.

**Test.** `ScalarTest.aCastAndADateAreReadOnceForEachTerm`, and the other cases of `ScalarTest`.
