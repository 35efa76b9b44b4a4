# A replacing load or a refresh waited ten seconds for a paused replica

Status: fixed

- **Found by** `hindsight faults --features sources,named --faults pause,long-pause --seed 6802` on an overloaded machine, where a refresh passed its 10 s as a node was paused. That was a false lead: with the fix, the same run had such a timeout before any pause, so the overload is enough to explain it. But pausing one of three nodes just after a `load --replace` of 788,067 triples began showed a real wait: 3 of 8 loads took over 10 s, and the others 0.6 s. No release had it.
- **Cause.** To compute [the difference](../difference-of-a-replacement.md), the gateway reads the store's segments from one replica of each shard. A silent replica was passed over only until it had lent them. After that, each page was awaited until its call timed out.
- **Fix.** `LenderWatch` gives up a lender that answers no ping, if another replica does, and the comparison begins again. It first waits as long as the reading has taken so far, so a short pause does not make a long reading start anew. The slowest of 16 such loads then took 2.1 s.
- **Not changed.** A serving copy's build still waits for its lender, since queries are answered meanwhile.
- **Test.** `LenderWatchTest`.
