# The fault checker could not judge answers beside many writes in doubt

Status: fixed

- **Found by** `hindsight faults --seed 45001 --duration 6m --nodes 0`, which called 21 scans and a backup wrong, each with "too many to try".
- **Cause.** The checker's. After `old-ledger-and-empty-voter`, a shard had no majority that had caught up for half a minute. Writes to it were committed and visible, but got `WRITE_OUTCOME_UNKNOWN`. Up to 99 were in doubt at once, and the checker can try the subsets of only 36.
- **Fix.** Those errors name the write's version. When too many are in doubt, the checker now holds each to that version. This only rules explanations out, so it accepts nothing that an unbounded search would refuse.
  The same record was judged again: the old checker gives the same 22 failures, and the new one none.
- **Test.** `VerdictTest.moreDoubtfulWritesThanCanBeTriedAreHeldToTheVersionsThatTheirErrorsNamed`, also with one write too few and one too many.
- **Left.** Gateways went on proposing writes while that shard's voters ran but had not caught up. `WRITE_NOT_APPLIED` would have been the more useful answer.
