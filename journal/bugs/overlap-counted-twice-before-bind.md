# A triple that two stores hold counted twice before some BINDs

Status: fixed

Found by a long run of `DifferentialTest`, in world 588. Rows came twice where a `BIND` read a variable that only it, or a later `BIND`, binds.

**Cause.** A long answer asks the earlier stores whether they hold a row, by running its fragment with the whole row bound. The expression then saw a value where it had seen none, and the row was not recognised.

**Fix.** Only the pattern's own variables are bound for that question.

**Test.** `QueryEngineTest.aTripleOfTwoStoresCountsOnceBeforeABindThatReadsALaterVariable`, and world 588.
