# A filter with RAND() ran after the join around its group

Status: fixed

Found by an independent test of queries. Teams that were picked at random came with about half of their members.

**Cause.** Only a `BIND` was run apart, not a filter, a condition of `OPTIONAL` or an `EXISTS`.

**Fix.** The rule of [one-uuid-drawn-again](one-uuid-drawn-again.md) covers every operator with an expression.

**Test.** `EvaluatedOnceTest.aTeamThatIsPickedAtRandomComesWhole`, and `DifferentialTest`.

**Siblings,** tried later on a real cluster. Inside `OPTIONAL { { … } }` it is drawn once, on a copy and on the stores.
