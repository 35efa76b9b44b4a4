# Writes got 503 from stores whose replicas were only short of CPU

Status: fixed

- **Found by** the fault checker, with [seed 3](fault-seeds-not-yet-traced.md).
- **How it showed.** With five nodes on four cores, 74 writes got 503 before any fault: "store alpha is unreachable", or "over half of the stores are unreachable". In another run two got "the write was given up" after 7 of their 10 s, while one node was paused.
- **Causes.**
  - The ledger's leader took a node for down once a ping was 250 ms late, and the writer gave up after 3 s of such refusals. The call itself fails only after 5 s. After one such failure the gateway also turned its 429s for that store into 503s.
  - A write that had been sent twice, since the lead had passed on, ended as unknown at the first such refusal.
  - The time that a write lost to a silent leader counted against the 3 s, so it could be aborted and then not tried again.
- **Fix.** From level 2 the leader refuses with `LATE` until a call has failed, and the writer goes on trying for up to 10 s, also to settle a doubt. An abort renews its patience.
- **A wrong guess.** An earlier attempt delayed every message to one voter. That hid the bug, since the leader learns a steady delay.
- **Cost.** When most of a store's replicas freeze, writes in the first two seconds get their 503 after about 5 s instead of 3.
- **Test.** `BusyNodeScenesTest`. The third cause has no scene that fails for it alone.
