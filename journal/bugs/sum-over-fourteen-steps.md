# SUM over a chain of 14 steps took over 20 s

Status: open

- **Found by** a tester, once, with no script. 13 steps took 1.2 s.
- **What was tried.** Random graphs of 2,000 and 100,000 nodes with ten edges each; integers and doubles, and on the smaller graph decimals; the value at the start, the middle or the end of the chain. On a copy every such query was answered, or refused for having over 2⁶² solutions, within 1.1 s. So was each on the smaller graph from the stores.
- **Cause.** Unknown. It has no test, since it could not be made to show.
