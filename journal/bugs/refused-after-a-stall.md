# Requests that came during a stall were refused after it

Status: fixed

- **Found by** `FeatureFaultsTest` on a slow host.
- **How it showed.** Two requests to one gateway got "too many requests are waiting" at the same moment, after 1.9 and 3.0 s.
- **Cause.** That run left no trace, so two causes were read from the code, and both are fixed.
  - A request that was read late was refused if four others were ahead and its wait seemed longer than its time. After a stall of 3 s, the eldest of those made the wait seem 12 s.
  - A stall was forgotten 50 ms after it, when a connection that came during it may not have been read yet. Its request then counted as young.
- **Fix.** An old request is refused only behind 96 others. A stall counts for four ticks of the loop.
- **Tests.** `HeavyBurstTest.oneThatWasReadLateIsLetInBehindTheFewOfAStall`, `LoopLagTest`
