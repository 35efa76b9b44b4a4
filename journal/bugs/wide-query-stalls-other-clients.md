# Preparing a very wide query stalled other clients

Status: fixed

- **Found by** tests of overload.
- **How it showed.** Four queries of 4,000 patterns held another client's look-ups for 2.4 to 9 s. Thirty groups of 2,000 patterns, and 2,000 aggregates, got 400 though the stated limits allow them.
- **Cause.** `Outline.of` compared items in pairs on the event loop, under a cache's lock. A limit on the squares of groups' sizes bounded that work. Each selected expression or `BIND` counted as one more level of nesting. Parsing and planning never looked at the deadline, and wide shapes filled the two planning threads.
- **Fix.** Items find those that they follow through an index by variable. A wide shape's outline yields, and is made outside locks. Wide shapes are planned on threads of their own, and planning and parsing end with their request. Selected expressions have a limit of their own, 4,096. Thousands of steps also made a stack too large for G1 to set aside when the query yields, so a long plan now runs in several pieces of stack.
- **Test.** `WideQueriesTest`. Nineteen forms of wide query were also sent to a real gateway, which showed [two ways to kill it](wide-queries-kill-gateway.md), and a sort by 20,000 keys that held its loop.
- **Cost.** Two requests for the same new wide shape each plan it. Planning still takes time that grows with the square of a group's size.
