# Preparing a very wide query stalls other clients

Status: open

- **Found by** a tester of overload.
- **How it showed.** Four queries of 4,000 patterns held another client's look-ups for 2.4 to 9 s. Thirty groups of 2,000 patterns, and 2,000 aggregates, get 400 though the stated limits allow them.
- **Cause.** `Outline.of` compares items in pairs on the event loop, and never yields. The limits that refuse those two queries exist to bound that work.
- **What was tried.** Items that can follow no other now skip the comparison, which took the slowest look-up from 1.9 s to 0.6 s on a busy machine. Thousands of filters on unbound variables still take the long way. Yielding is not yet safe, since several callers build an outline under a cache's lock.
- **Test.** Three cases in `WideQueriesTest`, expected to fail.
