# Writes to a store that had just gone got 429

Status: fixed

- **Found by** a reading of the known issues.
- **How it showed.** For 3 s after a store was lost, writes with `timeout=2` were told of an overload.
- **Cause.** The store's lag refused them after 0.5 s. It counted as down only once a write had used up its 3 s of patience.
- **Fix.** Before such a refusal the gateway probes the store's voters, at most once a second (`ReplicaCensus.isDown`). Only a probe that fails counts, so a starved replica is not taken for a lost one.
- **Cost.** Such a refusal can take 0.15 s longer.
- **What remains.** A store that is paused, or whose packets vanish, looks busy [for 1.5 s](paused-store-gives-504.md).
- **Test.** `QueriesTest.impatientWritesToAStoreThatHasJustGoneAreNotToldOfOverload`
