# Gateways as witnesses of a cold start

Three bugs had one form: the ledger started from an outdated log, because no member or keeper that answered knew better. The earlier proofs that nobody could tell left out the gateways, which had acknowledged the missing writes.

A gateway now keeps the era and version that it has last seen or acknowledged, and saves them five times a second. A cold start asks the gateways before the keepers, and does not go on from a log that ends before a mark. All that a gateway sees has settled, so a start that hears a sound quorum is never held up.

- A forced start heeds only marks of its own history, and only if the stores that it hears are a quorum. Naming the gateway in `--without` overrules it.
- If every replica node answers with its log, marks are not heeded. An operator has then put back the whole cluster, and there is nothing to wait for.
- A silent gateway is waited for 5 s. Waiting for good would let one dead gateway stop a restart.

**Turned down.** Waiting for every replica node at each cold start closes all three cases, but one dead node would then need a forced start after any power cut. Several fault tests forbid that, such as `RestartScenesTest.aShardThatKeepsNoLogIsNotWaitedForAndNoneOfItsVersionsIsGivenAgain`.

**A wrong guess.** The first version used the gateway's catalog alone. It passed the simulation and failed on real processes, where the ledger was killed after an acknowledgement and before the feed had brought that write.
