# `using-graph-uri=` with no value let a delete empty every store

Status: fixed

Found by an independent test. It got 200.

**Cause.** Blank fields were dropped, as forms send them. For a write that widens its reach.

**Fix.** An update refuses them.

**Test.** `WriteReachTest.anEmptyDatasetParameterIsRefused`.
