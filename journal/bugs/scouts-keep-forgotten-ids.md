# A query failed with "unknown kind of term"

Status: fixed

Found by a long run of `DifferentialTest`, in world 548. A grouping over a join failed under one plan with very little memory.

**Cause.** The scouts of a run were kept from one long list to the next, with their ids, though the run had forgotten its terms in between.

**Fix.** They are kept among what the run drops with its terms.

**Test.** World 548, which `DifferentialTest` now always runs.
