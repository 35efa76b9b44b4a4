# Thousands of graph operations in one update took quadratic time

Status: fixed

Found by an independent test. 8,000 `CREATE`s with inserts took 62 s, and 1,000 took 0.6 s.

**Cause.** A pattern with no term bound looked through all that the update had inserted, whatever its graph.

**Fix.** It uses the index by graph where that gives fewer quads.

**Test.** `ManyGraphOperationsTest`.
