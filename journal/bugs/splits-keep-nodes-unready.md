# A run of splits kept nodes from being ready

Status: fixed

- **Found by** the fault checker [on two cores](../splits-on-slow-hosts.md).
- **How it showed.** With a split every six seconds, there was no moment in two minutes at which all nodes were seen ready.
- **Cause.** A node was `starting` while any half opened, though it had missed nothing.
- **Fix.** A node that has served a shard up to its split stays ready for 30 s while the halves open. One that was down at the split, or whose half fails, is not ready until they serve.
- **Test.** `FreshHalvesTest.aNodeWaitsForItsHalvesOnlyIfItHasNotServedUpToTheSplit`.
